module tidemark/loadgen

go 1.19
