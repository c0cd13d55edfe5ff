# The header of the Kafka messages is generated from their schema.
find_program(FLATC flatc REQUIRED)
pkg_check_modules(rdkafka REQUIRED IMPORTED_TARGET rdkafka)

set(schema ${PROJECT_SOURCE_DIR}/src/kafka/messages.fbs)
set(generated_dir ${PROJECT_BINARY_DIR}/generated)
add_custom_command(
  OUTPUT ${generated_dir}/kafka/messages_generated.h
  COMMAND ${FLATC} --cpp --scoped-enums -o ${generated_dir}/kafka ${schema}
  DEPENDS ${schema}
  COMMENT "Generating the Kafka messages")
add_custom_target(kafka_messages DEPENDS ${generated_dir}/kafka/messages_generated.h)
add_dependencies(generated kafka_messages)

target_include_directories(halvard_dependencies SYSTEM INTERFACE ${generated_dir})
target_link_libraries(halvard_dependencies INTERFACE PkgConfig::rdkafka)
