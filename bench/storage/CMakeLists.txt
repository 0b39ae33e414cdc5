add_executable(row_store_bench row_store_bench.cc)
target_link_libraries(row_store_bench PRIVATE tidemark_storage tidemark_test_support)
if(NOT TIDEMARK_SANITIZER)
  target_link_libraries(row_store_bench PRIVATE jemalloc)
endif()

add_executable(record_codec_bench record_codec_bench.cc)
target_link_libraries(record_codec_bench PRIVATE tidemark_model)
