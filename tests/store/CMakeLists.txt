farpipe_add_test(store test_support)
target_compile_definitions(store_test PRIVATE FARPIPE_CONFIG_DIRECTORY="${PROJECT_SOURCE_DIR}/configs")
