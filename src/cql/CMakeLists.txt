tidemark_add_module(cql tidemark_coordination gmpxx gmp absl::time lz4 crypt OpenSSL::Crypto)
