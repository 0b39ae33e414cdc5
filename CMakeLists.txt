cmake_minimum_required(VERSION 3.25)
project(tidemark LANGUAGES CXX)

set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_EXTENSIONS OFF)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)

include(cmake/compiler.cmake)
include(cmake/profile.cmake)
include(cmake/dependencies.cmake)
include(cmake/modules.cmake)

# Listed in dependency order: a module links only modules above it.
foreach(module base model format net storage lifecycle replication batch serial catalog backup cluster clock
               coordination cql server cli)
  add_subdirectory(src/${module})
endforeach()

enable_testing()
add_subdirectory(tests/support)
add_subdirectory(tests/unit)
add_subdirectory(tests/simulation)
add_subdirectory(tests/fault/disk_faults)
add_subdirectory(tests/fault/plant_row)
add_subdirectory(tests/fault/wall_offset)
add_subdirectory(tests/fault/clock_stop)
add_subdirectory(bench/log)
add_subdirectory(bench/cql)
add_subdirectory(bench/storage)
add_subdirectory(bench/cassandra)
