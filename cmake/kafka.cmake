# The header of the Kafka messages is generated from their schema.
find_program(FLATC flatc REQUIRED)

set(schema ${PROJECT_SOURCE_DIR}/src/adapters/kafka/messages.fbs)
set(generated_dir ${PROJECT_BINARY_DIR}/generated)
add_custom_command(
  OUTPUT ${generated_dir}/kafka/messages_generated.h
  COMMAND ${FLATC} --cpp --scoped-enums -o ${generated_dir}/kafka ${schema}
  DEPENDS ${schema}
  COMMENT "Generating the Kafka messages")
add_custom_target(kafka_messages DEPENDS ${generated_dir}/kafka/messages_generated.h)
add_dependencies(generated kafka_messages)

target_include_directories(halvard_dependencies SYSTEM INTERFACE ${generated_dir})

# Another librdkafka is linked statically, against the system's OpenSSL, SASL and the rest, so that
# the program needs nothing from its prefix and those libraries get the system's updates.
set(HALVARD_RDKAFKA "" CACHE PATH "The prefix of a librdkafka to use instead of the system's")
pkg_check_modules(rdkafka REQUIRED IMPORTED_TARGET rdkafka)
if(HALVARD_RDKAFKA)
  pkg_check_modules(rdkafka_needs REQUIRED IMPORTED_TARGET
                    liblz4 libcurl libzstd libsasl2 openssl zlib)
  # It is compiled against the system's header, which every later librdkafka keeps to.
  target_link_options(halvard_dependencies INTERFACE -Wl,--as-needed)
  target_link_libraries(halvard_dependencies INTERFACE ${HALVARD_RDKAFKA}/lib/librdkafka.a
                                                       PkgConfig::rdkafka_needs)
else()
  target_link_libraries(halvard_dependencies INTERFACE PkgConfig::rdkafka)
endif()
