# Each layer is a folder of src/ and a library, halvard_<layer>, which links only those before it.
# src/README.md says what belongs in each. scripts/check_layers holds includes to this order.
set(layers base runtime model compute formats storage pipeline platform cluster sdk serve adapters ops)

set(below halvard_dependencies)
foreach(layer ${layers})
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS src/${layer}/*.cpp)
  list(REMOVE_ITEM sources ${cli_sources} ${bridge_source} ${epics_sources})
  add_library(halvard_${layer} STATIC ${sources})
  target_include_directories(halvard_${layer} PUBLIC src)
  target_link_libraries(halvard_${layer} PUBLIC ${below})
  join_folders(halvard_${layer})
  set(below halvard_${layer})
endforeach()
target_link_libraries(halvard_serve PUBLIC PkgConfig::cjose)
add_dependencies(halvard_adapters generated)
