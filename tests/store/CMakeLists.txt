farpipe_add_test(store test_support)
set_property(SOURCE retention_test.cc PROPERTY COMPILE_DEFINITIONS
             FARPIPE_CONFIG_DIRECTORY="${PROJECT_SOURCE_DIR}/configs")
