module tidemark/bench/packet_loss

go 1.19
