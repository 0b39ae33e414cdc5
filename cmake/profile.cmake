# Profile-guided and link-time optimization; see docs/development.md#the-optimized-build. The Makefile selects `use`.
set(TIDEMARK_PROFILE "" CACHE STRING "`use` optimizes with cmake/profile.tar.xz; `generate` builds for its training")

# The id of a function with internal linkage includes its source path, which ccache makes relative. ccache 4.7 does not
# process a command with an unknown -fprofile-NAME, so those options have the equivalent spelling --profile-NAME.
if(TIDEMARK_PROFILE STREQUAL "generate")
  # Atomic counters would slow the nodes so much that timeouts dominate the profile.
  set(profile_compile_options -fprofile-generate --profile-update=single -g0)
elseif(TIDEMARK_PROFILE STREQUAL "use")
  # A function that has changed since the training, or that it did not call, is optimized as without a profile.
  set(profile_compile_options -fprofile-use -fprofile-correction --profile-partial-training -Wno-coverage-mismatch
                              -Wno-missing-profile)
  # g++ 12 does not check the size of a function's value counters, and crashes on those of a changed function.
  list(APPEND profile_compile_options -fno-vpt --no-profile-values)
  # The objects also hold machine code, so that the tests link them without link-time optimization.
  list(APPEND profile_compile_options -flto -ffat-lto-objects -fno-plt)
  # g++ reads the counters of NAME.cc.o from NAME.cc.gcda in the same directory.
  set(profile_archive ${CMAKE_SOURCE_DIR}/cmake/profile.tar.xz)
  file(GLOB_RECURSE previous_counter_files ${CMAKE_BINARY_DIR}/src/*.gcda)
  foreach(counter_file ${previous_counter_files})
    file(REMOVE ${counter_file})
  endforeach()
  file(ARCHIVE_EXTRACT INPUT ${profile_archive} DESTINATION ${CMAKE_BINARY_DIR})
  set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${profile_archive})
elseif(TIDEMARK_PROFILE)
  message(FATAL_ERROR "TIDEMARK_PROFILE=${TIDEMARK_PROFILE} is not `use`, `generate` or empty")
endif()

# The false positives of these warnings depend on inlining, and so on the profile.
set(inlining_warning_options -Wno-array-bounds -Wno-stringop-overflow -Wno-stringop-overread -Wno-free-nonheap-object
                             -Wno-use-after-free -Wno-dangling-pointer -Wno-uninitialized -Wno-alloc-size-larger-than)

# Compiles the sources of `target`, which is defined in the current directory, as TIDEMARK_PROFILE selects.
function(tidemark_apply_profile target)
  if(NOT TIDEMARK_PROFILE)
    return()
  endif()
  target_compile_options(${target} PRIVATE ${profile_compile_options} ${inlining_warning_options})
  if(TIDEMARK_PROFILE STREQUAL "use")
    target_link_options(${target} PUBLIC $<$<NOT:$<STREQUAL:$<TARGET_PROPERTY:NAME>,tidemark>>:-fno-lto>)
    get_target_property(sources ${target} SOURCES)
    set_source_files_properties(${sources} PROPERTIES OBJECT_DEPENDS ${profile_archive})
  else()
    target_link_options(${target} PUBLIC -fprofile-generate)
  endif()
endfunction()
