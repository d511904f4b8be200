file(GLOB sources CONFIGURE_DEPENDS *.cc)
file(GLOB_RECURSE all_sources CONFIGURE_DEPENDS ../*.cc ../*.h ../*.txt ../*.html ../*.css ../*.js)
set(version_script ${PROJECT_SOURCE_DIR}/cmake/write_version.cmake)
add_custom_command(
  OUTPUT version.cc DEPENDS ${all_sources} ${version_script} VERBATIM
  COMMAND ${CMAKE_COMMAND} -DVERSION=${PROJECT_VERSION} -DSOURCE_DIRECTORY=${PROJECT_SOURCE_DIR}/src
          -DOUTPUT=version.cc -P ${version_script})
add_executable(farpipe ${sources} version.cc)
set_target_properties(farpipe PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})
target_link_libraries(farpipe PRIVATE farpipe_audit farpipe_data farpipe_inference farpipe_trainer)
target_link_libraries(farpipe PRIVATE farpipe_launcher farpipe_planner)
target_link_libraries(farpipe PRIVATE farpipe_worker)
