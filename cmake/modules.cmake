# Defines the static library tidemark_NAME from every .cc and .proto file below the current directory, except main.cc.
# The remaining arguments are the libraries that it links.
function(tidemark_add_module name)
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cc)
  list(FILTER sources EXCLUDE REGEX "/main\\.cc$")
  file(GLOB_RECURSE proto_files CONFIGURE_DEPENDS *.proto)
  set(generated_directory ${CMAKE_BINARY_DIR}/generated)
  file(MAKE_DIRECTORY ${generated_directory})
  foreach(proto_file ${proto_files})
    file(RELATIVE_PATH relative_path ${CMAKE_SOURCE_DIR}/src ${proto_file})
    string(REGEX REPLACE "\\.proto$" ".pb" stem ${generated_directory}/${relative_path})
    add_custom_command(
      OUTPUT ${stem}.cc ${stem}.h
      COMMAND protobuf::protoc --cpp_out=${generated_directory} -I ${CMAKE_SOURCE_DIR}/src ${proto_file}
      DEPENDS ${proto_file})
    list(APPEND sources ${stem}.cc)
  endforeach()
  if(NOT sources)
    add_library(tidemark_${name} INTERFACE)
    target_link_libraries(tidemark_${name} INTERFACE ${ARGN})
    return()
  endif()
  add_library(tidemark_${name} STATIC ${sources})
  target_include_directories(tidemark_${name} PUBLIC ${CMAKE_SOURCE_DIR}/src)
  target_include_directories(tidemark_${name} SYSTEM PUBLIC ${generated_directory})
  target_link_libraries(tidemark_${name} PUBLIC ${ARGN})
  # No request runs through these modules, whose compilation is slow.
  if(NOT name MATCHES "^(cli|backup)$")
    tidemark_apply_profile(tidemark_${name})
  endif()
endfunction()
