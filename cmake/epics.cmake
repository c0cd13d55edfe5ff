# The program behind `halvard epics`. EPICS Base is linked statically, and its record definitions
# are compiled in, so that the program needs nothing from that folder.
set(HALVARD_EPICS_BASE "" CACHE PATH "A built EPICS Base 7, with its static libraries")
if(NOT HALVARD_EPICS_BASE)
  return()
endif()

find_program(PERL perl REQUIRED)
set(epics ${HALVARD_EPICS_BASE})
set(epics_machine linux-${CMAKE_SYSTEM_PROCESSOR})
set(epics_generated ${generated_dir}/epics)
file(MAKE_DIRECTORY ${epics_generated})
set(epics_parts ${PROJECT_SOURCE_DIR}/src/adapters/epics/program/halvard.dbd)
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${epics_parts})

execute_process(COMMAND ${PERL} ${epics}/bin/${epics_machine}/dbdExpand.pl -I ${epics}/dbd -o
                        ${epics_generated}/halvard.dbd ${epics_parts} COMMAND_ERROR_IS_FATAL ANY)
execute_process(
  COMMAND ${PERL} ${epics}/bin/${epics_machine}/registerRecordDeviceDriver.pl
          ${epics_generated}/halvard.dbd halvard_registerRecordDeviceDriver ""
  OUTPUT_VARIABLE registration COMMAND_ERROR_IS_FATAL ANY)
file(READ ${epics_generated}/halvard.dbd definitions)
file(CONFIGURE OUTPUT ${epics_generated}/registration.cpp CONTENT "@registration@" @ONLY)
file(CONFIGURE OUTPUT ${epics_generated}/definitions.hpp
     CONTENT "inline constexpr char kDefinitions[] = R\"dbd(@definitions@)dbd\";\n" @ONLY)

add_executable(halvard-epics ${epics_sources} ${epics_generated}/registration.cpp)
set_source_files_properties(${epics_generated}/registration.cpp PROPERTIES COMPILE_OPTIONS -w)
target_compile_definitions(halvard-epics PRIVATE USE_TYPED_DSET USE_TYPED_RSET)
target_include_directories(halvard-epics SYSTEM PRIVATE ${epics}/include ${epics}/include/os/Linux
                                                        ${epics}/include/compiler/gcc)
set(epics_libraries dbRecStd dbCore ca Com)
list(TRANSFORM epics_libraries REPLACE ".+" "${epics}/lib/${epics_machine}/lib\\0.a")
target_link_libraries(halvard-epics PRIVATE halvard_adapters ${epics_libraries} readline)
add_dependencies(halvard halvard-epics)
install(TARGETS halvard-epics DESTINATION bin)
install(FILES packaging/halvard-epics@.service DESTINATION lib/systemd/system)
