find_package(Threads REQUIRED)
find_package(Boost 1.74 REQUIRED)
find_package(nlohmann_json REQUIRED)
find_package(fmt REQUIRED)
find_package(spdlog REQUIRED)
find_package(OpenSSL REQUIRED)
find_package(PkgConfig REQUIRED)
pkg_check_modules(packages REQUIRED IMPORTED_TARGET libhwy libzstd libxxhash tomlplusplus)
pkg_check_modules(cjose REQUIRED IMPORTED_TARGET cjose)

add_library(halvard_dependencies INTERFACE)
target_compile_definitions(halvard_dependencies INTERFACE MSGPACK_NO_BOOST)
target_link_libraries(
  halvard_dependencies
  INTERFACE Threads::Threads
            Boost::headers
            nlohmann_json::nlohmann_json
            fmt::fmt
            spdlog::spdlog
            OpenSSL::SSL
            PkgConfig::packages)
