farpipe_add_test(config farpipe_stage)
target_compile_definitions(config_test PRIVATE FARPIPE_SOURCE_DIR="${PROJECT_SOURCE_DIR}")
