# `cmake --install`, the source library for find_package, and the Debian package.
include(GNUInstallDirs)
include(CMakePackageConfigHelpers)

# It takes what it needs from the layers, so its users need none of their libraries to link.
add_library(halvard_source SHARED src/sdk/source/source.cpp src/formats/batch.cpp)
set_target_properties(
  halvard_source PROPERTIES EXPORT_NAME source VERSION ${PROJECT_VERSION}
                            SOVERSION ${PROJECT_VERSION_MAJOR}.${PROJECT_VERSION_MINOR})
target_link_libraries(halvard_source PRIVATE halvard_sdk INTERFACE fmt::fmt)
# mold would also take every object of the layers that shares a template with these.
target_link_options(halvard_source PRIVATE -fuse-ld=bfd -Wl,--no-undefined)
target_compile_features(halvard_source INTERFACE cxx_std_20)
target_compile_definitions(halvard_source INTERFACE MSGPACK_NO_BOOST)
install(TARGETS halvard_source EXPORT halvard
        INCLUDES DESTINATION ${CMAKE_INSTALL_INCLUDEDIR} ${CMAKE_INSTALL_INCLUDEDIR}/halvard)

# Programs include <halvard/source/source.hpp>. The rest is what its declarations need.
install(FILES src/sdk/source/source.hpp DESTINATION ${CMAKE_INSTALL_INCLUDEDIR}/halvard/source)
foreach(header base/bytes base/codec base/error base/ids base/pulse_ranges base/time formats/batch
               formats/moment formats/piece_listing formats/readings)
  get_filename_component(folder ${header} DIRECTORY)
  install(FILES src/${header}.hpp DESTINATION ${CMAKE_INSTALL_INCLUDEDIR}/halvard/${folder})
endforeach()

set(package_folder ${CMAKE_INSTALL_LIBDIR}/cmake/halvard)
install(EXPORT halvard NAMESPACE halvard:: FILE halvard-targets.cmake DESTINATION ${package_folder})
# A program that asks for an earlier release builds unchanged. Only its binary needs the same one.
write_basic_package_version_file(halvard-config-version.cmake COMPATIBILITY SameMajorVersion)
install(FILES packaging/halvard-config.cmake ${PROJECT_BINARY_DIR}/halvard-config-version.cmake
        DESTINATION ${package_folder})

# The program finds the page and the examples from its own place, so these paths are fixed.
install(TARGETS halvard halvard-bridge DESTINATION bin)
if(HALVARD_PAGE)
  install(DIRECTORY ${PROJECT_BINARY_DIR}/web DESTINATION share/halvard)
endif()
install(DIRECTORY examples packaging/prometheus DESTINATION share/halvard
        PATTERN __pycache__ EXCLUDE)
install(DIRECTORY docs DESTINATION ${CMAKE_INSTALL_DOCDIR})
install(FILES README.md CHANGELOG.md DESTINATION ${CMAKE_INSTALL_DOCDIR})
install(FILES packaging/completion.bash DESTINATION share/bash-completion/completions
        RENAME halvard)
install(FILES packaging/halvard.service packaging/halvard-bridge@.service
        DESTINATION lib/systemd/system)
install(FILES packaging/sysusers.conf DESTINATION lib/sysusers.d RENAME halvard.conf)

set(CPACK_GENERATOR DEB)
set(CPACK_STRIP_FILES ON)
set(CPACK_PACKAGE_CONTACT "The Halvard developers <halvard@example.org>")
set(CPACK_PACKAGE_DESCRIPTION_SUMMARY "exact live data reduction for a pulsed neutron source")
set(CPACK_PACKAGE_DESCRIPTION
    "Turns detector events into exact, pulse-aligned frames ten times a second.
It has the halvard program, its web page, and the library for sources.")
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_SECTION science)
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)
set(CPACK_DEBIAN_PACKAGE_DEPENDS "adduser, etcd-server (>= 3.4)")
set(CPACK_DEBIAN_PACKAGE_SUGGESTS "libfmt-dev, libmsgpack-cxx-dev, prometheus")
set(CPACK_DEBIAN_PACKAGE_CONTROL_STRICT_PERMISSION ON)
file(GLOB CPACK_DEBIAN_PACKAGE_CONTROL_EXTRA packaging/debian/*)
include(CPack)
