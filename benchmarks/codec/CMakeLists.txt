# Not part of `all`: build it with `cmake --build build --target codec_benchmark`.
add_executable(codec_benchmark EXCLUDE_FROM_ALL codec_benchmark.cc)
target_include_directories(codec_benchmark PRIVATE ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(codec_benchmark PRIVATE farpipe_codec)
