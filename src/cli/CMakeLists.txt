tidemark_add_module(cli tidemark_server)

# `tidemark local` preloads this library into its nodes, which may be other binaries, so it uses no sanitizer.
add_library(slow_disk MODULE slow_disk/main.cc)
target_include_directories(slow_disk PRIVATE ${CMAKE_SOURCE_DIR}/src)
target_compile_options(slow_disk PRIVATE -fno-sanitize=all)
target_link_options(slow_disk PRIVATE -fno-sanitize=all -s)
set_target_properties(slow_disk PROPERTIES PREFIX "" LIBRARY_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR})
add_custom_command(
  OUTPUT slow_disk_image.o
  COMMAND ${CMAKE_LINKER} -r -b binary -z noexecstack -o ${CMAKE_CURRENT_BINARY_DIR}/slow_disk_image.o slow_disk.so
  WORKING_DIRECTORY ${CMAKE_BINARY_DIR}
  DEPENDS slow_disk)
target_sources(tidemark_cli PRIVATE slow_disk_image.o)

add_executable(tidemark main.cc)
target_link_libraries(tidemark PRIVATE tidemark_cli)
set_target_properties(tidemark PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR})
# The sanitizers replace the allocator themselves.
if(NOT TIDEMARK_SANITIZER)
  target_sources(tidemark PRIVATE ../allocator/operators.cc)
  target_link_libraries(tidemark PRIVATE jemalloc)
endif()
if(TIDEMARK_PROFILE STREQUAL "use")
  # By default, the code behind the last 1% of the profile's counts would be optimized for size.
  target_link_options(tidemark PRIVATE -flto=auto --param=hot-bb-count-ws-permille=1000 ${inlining_warning_options})
elseif(TIDEMARK_PROFILE STREQUAL "generate")
  target_sources(tidemark PRIVATE ${CMAKE_SOURCE_DIR}/bench/profile/write_counters_on_exit.cc)
  target_link_options(tidemark PRIVATE LINKER:--wrap=_Exit)
endif()
