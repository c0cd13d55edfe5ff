# A program outside Halvard's tree that uses the installed source library.
cmake_minimum_required(VERSION 3.25)
project(consumer LANGUAGES CXX)

# It asks for the first release, as programs that were written for that one do.
find_package(halvard 0.1 REQUIRED)
add_executable(consumer consumer_main.cpp)
target_link_libraries(consumer PRIVATE halvard::source)
