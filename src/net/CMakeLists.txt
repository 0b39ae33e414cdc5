tidemark_add_module(net tidemark_format OpenSSL::SSL OpenSSL::Crypto)
