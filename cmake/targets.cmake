# Builds the current directory's sources as the library farpipe_<name>, linked to the remaining
# arguments.
function(farpipe_add_library name)
  file(GLOB sources CONFIGURE_DEPENDS *.cc)
  add_library(farpipe_${name} STATIC ${sources})
  target_include_directories(farpipe_${name} PUBLIC ${PROJECT_SOURCE_DIR}/src)
  target_link_libraries(farpipe_${name} PUBLIC ${ARGN})
endfunction()

# Builds the current directory's sources as the GoogleTest program <name>_test, linked to the
# remaining arguments.
function(farpipe_add_test name)
  file(GLOB sources CONFIGURE_DEPENDS *.cc)
  add_executable(${name}_test ${sources})
  target_include_directories(${name}_test PRIVATE ${PROJECT_SOURCE_DIR}/tests)
  target_link_libraries(${name}_test PRIVATE GTest::gmock GTest::gtest_main ${ARGN})
  gtest_discover_tests(${name}_test DISCOVERY_MODE PRE_TEST)
endfunction()
