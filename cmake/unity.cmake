# With HALVARD_UNITY, each folder of the core is compiled as one file. That takes a third of the CPU
# time, since templates are instantiated once, but any edit then recompiles a whole folder.
# It is why two files of a folder may not use the same name in their unnamed namespaces.
set_target_properties(halvard_core PROPERTIES UNITY_BUILD ${HALVARD_UNITY} UNITY_BUILD_MODE GROUP)

set(joined ${core_sources})
# Highway includes these files once for each CPU.
list(FILTER joined EXCLUDE REGEX "/src/((events|fold)/[^/]*|(gateway/dense_bins|recount/axis_values)\\.cpp)$")
# These are slow enough by themselves.
list(FILTER joined EXCLUDE REGEX "/src/(client/(api|socket)|gateway/[a-z]*_session)\\.cpp$")
# The shared library has its own copies of the first two, and must not draw in every role.
list(FILTER joined EXCLUDE REGEX "/src/(source/(batch|source)|cluster/roles)\\.cpp$")
foreach(source ${joined})
  cmake_path(GET source PARENT_PATH folder)
  cmake_path(GET folder FILENAME group)
  set_source_files_properties(${source} PROPERTIES UNITY_GROUP ${group})
endforeach()
