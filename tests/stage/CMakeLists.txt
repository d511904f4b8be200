farpipe_add_test(stage farpipe_trainer)
target_compile_definitions(stage_test PRIVATE FARPIPE_SOURCE_DIR="${PROJECT_SOURCE_DIR}")
