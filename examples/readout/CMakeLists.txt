# A detector's readout program, built against the installed source library.
cmake_minimum_required(VERSION 3.25)
project(readout LANGUAGES CXX)

find_package(halvard 0.5 REQUIRED)
add_executable(readout readout.cpp)
target_link_libraries(readout PRIVATE halvard::source)
