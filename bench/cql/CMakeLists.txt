add_executable(query_engine_bench query_engine_bench.cc ${CMAKE_SOURCE_DIR}/tests/unit/cql/query_harness.cc)
target_link_libraries(query_engine_bench PRIVATE tidemark_cql tidemark_test_support $<$<NOT:$<BOOL:${TIDEMARK_SANITIZER}>>:jemalloc>)
