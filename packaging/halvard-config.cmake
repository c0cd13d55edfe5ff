# Defines halvard::source, the library with which a program sends events, timing or readings.
include(CMakeFindDependencyMacro)
find_dependency(fmt)

find_path(HALVARD_MSGPACK_INCLUDE_DIR msgpack.hpp)
if(NOT HALVARD_MSGPACK_INCLUDE_DIR)
  set(halvard_FOUND FALSE)
  set(halvard_NOT_FOUND_MESSAGE "halvard::source needs msgpack.hpp (Debian: libmsgpack-cxx-dev)")
  return()
endif()

include(${CMAKE_CURRENT_LIST_DIR}/halvard-targets.cmake)
target_include_directories(halvard::source INTERFACE ${HALVARD_MSGPACK_INCLUDE_DIR})
