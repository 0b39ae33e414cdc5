# The LD_PRELOAD library of tests/support/faulty_disk.py.
add_library(disk_faults MODULE disk_faults.cc)
# The library defines the functions that fortification would wrap.
target_compile_options(disk_faults PRIVATE -U_FORTIFY_SOURCE)
set_target_properties(disk_faults PROPERTIES LIBRARY_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR})
