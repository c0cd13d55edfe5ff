find_package(GTest REQUIRED)
find_package(benchmark REQUIRED)
include(GoogleTest)

# Every .cpp that is not a test, a benchmark or a fuzz target is support code that all may use.
file(GLOB_RECURSE support CONFIGURE_DEPENDS *.cpp)
list(FILTER support EXCLUDE REGEX "_(test|bench|fuzz|main)\\.cpp$")
add_library(halvard_testing STATIC ${support})
target_include_directories(halvard_testing PUBLIC .)
target_link_libraries(halvard_testing PUBLIC halvard_ops GTest::gtest GTest::gmock)
# Nothing refers to it, so a program would not take it from the library.
add_library(newest_level OBJECT base/newest_level.cc)
target_link_libraries(newest_level PRIVATE halvard_ops)
target_sources(halvard_testing INTERFACE $<TARGET_OBJECTS:newest_level>)

# Each folder's tests make one program, <folder>_tests.
add_custom_target(unit_tests)
file(GLOB folders CONFIGURE_DEPENDS RELATIVE ${CMAKE_CURRENT_SOURCE_DIR} *)
foreach(folder ${folders})
  file(GLOB_RECURSE tests CONFIGURE_DEPENDS ${folder}/*_test.cpp)
  if(tests)
    add_executable(${folder}_tests ${tests})
    # It saves a third of the time to compile them, and they spend little time in their own code.
    target_compile_options(${folder}_tests PRIVATE -Og)
    target_link_libraries(${folder}_tests PRIVATE halvard_testing GTest::gtest_main)
    # The whole system's simulations take longest, so they begin first.
    string(COMPARE EQUAL ${folder} system cost)
    gtest_discover_tests(
      ${folder}_tests WORKING_DIRECTORY ${PROJECT_SOURCE_DIR} DISCOVERY_MODE PRE_TEST
      DISCOVERY_TIMEOUT 120 PROPERTIES LABELS ${folder} COST ${cost})
    add_dependencies(unit_tests ${folder}_tests)
  endif()
endforeach()

file(GLOB_RECURSE programs CONFIGURE_DEPENDS *_bench.cpp *_main.cpp)
foreach(source ${programs})
  get_filename_component(name ${source} NAME_WE)
  add_executable(${name} ${source})
  target_link_libraries(${name} PRIVATE halvard_testing benchmark::benchmark)
endforeach()
# It includes the source library by its installed name.
target_include_directories(consumer_main PRIVATE ${PROJECT_SOURCE_DIR}/src/sdk)

add_subdirectory(cluster/next_release)

# Without libFuzzer the fuzz targets are still compiled, so that they cannot rot.
add_custom_target(fuzzers)
file(GLOB_RECURSE fuzzers CONFIGURE_DEPENDS *_fuzz.cpp)
foreach(source ${fuzzers})
  get_filename_component(name ${source} NAME_WE)
  if(HALVARD_FUZZ)
    add_executable(${name} ${source})
    target_link_options(${name} PRIVATE -fsanitize=fuzzer)
  else()
    add_library(${name} OBJECT ${source})
  endif()
  target_link_libraries(${name} PRIVATE halvard_testing)
  add_dependencies(fuzzers ${name})
endforeach()

# The example readout, which names the library's header as an installed program does.
file(MAKE_DIRECTORY ${CMAKE_CURRENT_BINARY_DIR}/include)
file(CREATE_LINK ${PROJECT_SOURCE_DIR}/src/sdk ${CMAKE_CURRENT_BINARY_DIR}/include/halvard SYMBOLIC)
add_executable(readout ${PROJECT_SOURCE_DIR}/examples/readout/readout.cpp)
target_include_directories(readout PRIVATE ${CMAKE_CURRENT_BINARY_DIR}/include)
target_link_libraries(readout PRIVATE halvard_sdk)
