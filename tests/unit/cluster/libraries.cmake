target_link_libraries(cluster_test PRIVATE tidemark_simulation)
# The repair tests run the RocksDB store.
target_sources(cluster_test PRIVATE storage/row_store_fixture.cc)
