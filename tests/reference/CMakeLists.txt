add_executable(dump_run dump_run.cc)
set_target_properties(dump_run PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})
target_include_directories(dump_run PRIVATE ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(dump_run PRIVATE farpipe_inference)
