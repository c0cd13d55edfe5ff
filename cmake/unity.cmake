# With HALVARD_UNITY, each folder of a layer is compiled as one file. That takes a third of the CPU
# time, since templates are instantiated once, but any edit then recompiles a whole folder.
# It is why two files of a folder may not use the same name in their unnamed namespaces.
function(join_folders target)
  set_target_properties(${target} PROPERTIES UNITY_BUILD ${HALVARD_UNITY} UNITY_BUILD_MODE GROUP)

  get_target_property(joined ${target} SOURCES)
  # Highway includes these files once for each CPU.
  list(FILTER joined EXCLUDE REGEX "/src/(compute/.*|adapters/generator/event_table\\.cpp|serve/(pictures/(dense_bins|cell_loops)|recount/axis_values)\\.cpp)$")
  # These are slow enough by themselves.
  list(FILTER joined EXCLUDE REGEX "/src/(sdk/client/(api|socket)|serve/http/[a-z]*_session)\\.cpp$")
  # This one's header clashes with Asio's.
  list(FILTER joined EXCLUDE REGEX "/src/serve/http/taken_bytes\\.cpp$")
  # tests/cluster/next_release has the linker wrap functions of these.
  list(FILTER joined EXCLUDE REGEX "/src/(platform/framing|storage/log/chain)\\.cpp$")
  # The shared library has its own copies of these.
  list(FILTER joined EXCLUDE REGEX "/src/(formats/batch|sdk/source/source)\\.cpp$")
  foreach(source ${joined})
    cmake_path(GET source PARENT_PATH folder)
    cmake_path(GET folder FILENAME group)
    set_source_files_properties(${source} PROPERTIES UNITY_GROUP ${group})
  endforeach()
endfunction()
