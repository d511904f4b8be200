# Not part of `all`: build it with `cmake --build build --target stage_benchmark`.
add_executable(stage_benchmark EXCLUDE_FROM_ALL stage_benchmark.cc)
target_include_directories(stage_benchmark PRIVATE ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(stage_benchmark PRIVATE farpipe_trainer)
