cmake_minimum_required(VERSION 3.25)
project(halvard VERSION 0.1.0 LANGUAGES C CXX)

set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_EXTENSIONS OFF)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
if(NOT CMAKE_BUILD_TYPE)
  set(CMAKE_BUILD_TYPE Release)
endif()

find_package(GTest QUIET)
find_package(benchmark QUIET)
include(CMakeDependentOption)
set(can_test OFF)
if(GTest_FOUND AND benchmark_FOUND)
  set(can_test ON)
endif()
option(HALVARD_TESTS "Build the tests and micro-benchmarks" ${can_test})
option(HALVARD_UNITY "Compile each folder as one file, for a faster first build" OFF)
option(HALVARD_FUZZ "Build the libFuzzer targets (needs Clang)" OFF)
set(HALVARD_SANITIZE "" CACHE STRING "Sanitizers, such as address,undefined or thread")
cmake_dependent_option(HALVARD_PAGE "Build the web page" ON "NOT HALVARD_SANITIZE" OFF)

include(cmake/toolchain.cmake)
include(cmake/dependencies.cmake)
include(cmake/hdf5.cmake)
include(cmake/page.cmake)

# Generated headers hang on this target, so that a linter can have them without a build.
add_custom_target(generated)
include(cmake/kafka.cmake)

file(GLOB cli_sources CONFIGURE_DEPENDS src/ops/cli/*.cpp)
set(bridge_source ${PROJECT_SOURCE_DIR}/src/adapters/kafka/bridge_main.cpp)
include(cmake/unity.cmake)
include(cmake/layers.cmake)

add_executable(halvard ${cli_sources})
target_link_libraries(halvard PRIVATE halvard_ops)
target_compile_definitions(halvard PRIVATE HALVARD_VERSION="${PROJECT_VERSION}")

add_executable(halvard-bridge ${bridge_source})
target_link_libraries(halvard-bridge PRIVATE halvard_adapters)
add_dependencies(halvard halvard-bridge)

if(NOT HALVARD_SANITIZE)
  include(cmake/install.cmake)
endif()

if(HALVARD_TESTS)
  enable_testing()
  add_subdirectory(tests)
endif()
