farpipe_add_test(store test_support)
set_property(SOURCE retention_test.cc PROPERTY COMPILE_DEFINITIONS
             FARPIPE_CONFIG_DIRECTORY="${PROJECT_SOURCE_DIR}/configs")

# The directories of earlier releases that the tests of migrations read.
set(release_directory ${CMAKE_CURRENT_BINARY_DIR}/releases)
foreach(name forks/train-0.2.0 layouts/workers-0.3.1 layouts/train-switching-0.3.1
             layouts/train-archiving-0.3.1 train-adamw-rvq-0.1.0)
  file(ARCHIVE_EXTRACT INPUT ${PROJECT_SOURCE_DIR}/tests/end_to_end/fixtures/${name}.tar.xz
       DESTINATION ${release_directory}/${name})
endforeach()
set_property(SOURCE migration_test.cc unwritable_store_test.cc PROPERTY COMPILE_DEFINITIONS
             FARPIPE_RELEASE_DIRECTORY="${release_directory}")
