tidemark_add_module(cql tidemark_model tidemark_batch tidemark_serial tidemark_catalog tidemark_clock gmpxx gmp
                    tidemark_net absl::time lz4 crypt OpenSSL::Crypto)
