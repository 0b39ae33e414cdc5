# The LD_PRELOAD library of tests/fault/test_wall_clocks.py.
add_library(wall_offset MODULE wall_offset.cc)
set_target_properties(wall_offset PROPERTIES LIBRARY_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR})
