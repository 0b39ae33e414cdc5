# One executable, MODULE_test, for each directory that is named after a module.
file(GLOB test_files CONFIGURE_DEPENDS RELATIVE ${CMAKE_CURRENT_SOURCE_DIR} */*_test.cc)
list(TRANSFORM test_files REPLACE "/.*" "" OUTPUT_VARIABLE modules)
list(REMOVE_DUPLICATES modules)
foreach(module ${modules})
  file(GLOB sources CONFIGURE_DEPENDS ${module}/*.cc)
  add_executable(${module}_test ${sources})
  target_link_libraries(${module}_test PRIVATE tidemark_${module} tidemark_test_support GTest::gmock_main)
  # Optional: links further libraries to ${module}_test.
  include(${CMAKE_CURRENT_SOURCE_DIR}/${module}/libraries.cmake OPTIONAL)
  add_test(NAME ${module}_test COMMAND ${module}_test)
endforeach()
