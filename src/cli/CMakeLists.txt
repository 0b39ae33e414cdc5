tidemark_add_module(cli tidemark_server)

add_executable(tidemark main.cc)
target_link_libraries(tidemark PRIVATE tidemark_cli)
set_target_properties(tidemark PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR})
# The sanitizers replace the allocator themselves.
if(NOT TIDEMARK_SANITIZER)
  target_link_libraries(tidemark PRIVATE jemalloc)
endif()
