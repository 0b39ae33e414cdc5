# The static library is faster than the shared one, and fixes the RocksDB release that a binary writes with.
find_library(ROCKSDB_STATIC_LIBRARY librocksdb.a REQUIRED)
tidemark_add_module(storage tidemark_model tidemark_format tidemark_net ${ROCKSDB_STATIC_LIBRARY} lz4 zstd snappy z bz2)
