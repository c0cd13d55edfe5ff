# The `page` target builds the web page into <build>/web, where the program looks for it.
if(NOT HALVARD_PAGE OR NOT EXISTS ${PROJECT_SOURCE_DIR}/web/package.json)
  add_custom_target(page)
  return()
endif()

find_program(NPM npm REQUIRED)
set(web ${PROJECT_SOURCE_DIR}/web)
file(GLOB page_sources CONFIGURE_DEPENDS LIST_DIRECTORIES false ${web}/*)
file(GLOB_RECURSE page_code CONFIGURE_DEPENDS ${web}/src/* ${web}/public/*)

add_custom_command(
  OUTPUT ${web}/node_modules/.package-lock.json
  COMMAND ${NPM} ci --loglevel=error --no-audit --no-fund
  DEPENDS ${web}/package-lock.json
  WORKING_DIRECTORY ${web}
  COMMENT "Installing the page's packages")
add_custom_command(
  OUTPUT ${PROJECT_BINARY_DIR}/web/index.html
  COMMAND ${NPM} run --silent build
  COMMAND ${CMAKE_COMMAND} -E rm -rf ${PROJECT_BINARY_DIR}/web
  COMMAND ${CMAKE_COMMAND} -E copy_directory ${web}/dist ${PROJECT_BINARY_DIR}/web
  DEPENDS ${web}/node_modules/.package-lock.json ${page_sources} ${page_code}
  WORKING_DIRECTORY ${web}
  COMMENT "Building the page")
add_custom_target(page ALL DEPENDS ${PROJECT_BINARY_DIR}/web/index.html)
