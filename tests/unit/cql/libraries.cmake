# The session tests run the production catalog.
target_sources(cql_test PRIVATE catalog/fake_cluster.cc)
target_link_libraries(cql_test PRIVATE tidemark_simulation)
