# Fakes and helpers that the unit tests and the simulation share. Include them as "support/NAME.h".
file(GLOB sources CONFIGURE_DEPENDS *.cc)
add_library(tidemark_test_support STATIC ${sources})
target_include_directories(tidemark_test_support PUBLIC ${CMAKE_SOURCE_DIR}/tests)
target_link_libraries(tidemark_test_support PUBLIC tidemark_model tidemark_storage tidemark_replication GTest::gmock
                                                   rapidcheck)
