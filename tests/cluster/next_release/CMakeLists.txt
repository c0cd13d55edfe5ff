# The program's own objects and one more, so it costs a link. cmake/unity.cmake keeps the files that
# define these symbols apart from their callers, since the linker sees only calls between files.
add_executable(halvard_next next_level.cc $<TARGET_OBJECTS:halvard>)
target_link_libraries(halvard_next PRIVATE halvard_ops)
set_target_properties(halvard_next PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})

function(wrap name symbol)
  target_compile_definitions(halvard_next PRIVATE ${name}_SYMBOL="${symbol}")
  target_link_options(halvard_next PRIVATE -Wl,--wrap=${symbol})
endfunction()
wrap(LEVELS _ZN7halvard14program_levelsEv)
wrap(UNPACK _ZN7halvard12codec_detail6unpackERKNS_5BytesERKSt8functionIFvRKN7msgpack2v26objectEEE)
wrap(STORE_VIEW _ZN7halvard3log10store_viewERKNS0_4ViewE)
wrap(PUSH _ZN7halvard5shell6Outbox4pushENS_6PacketE)
