# Not part of `all`: build it with `cmake --build build --target kernel_benchmark`.
find_package(benchmark QUIET)
find_library(DNNL_LIBRARY dnnl)
if(benchmark_FOUND AND DNNL_LIBRARY)
  add_executable(kernel_benchmark EXCLUDE_FROM_ALL gemm_benchmark.cc model_benchmark.cc)
  target_include_directories(kernel_benchmark PRIVATE ${PROJECT_SOURCE_DIR}/tests)
  target_link_libraries(kernel_benchmark PRIVATE farpipe_model benchmark::benchmark_main
                                                 ${DNNL_LIBRARY})
endif()
