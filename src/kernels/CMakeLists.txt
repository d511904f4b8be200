# Only Highway's headers are used: kernels/simd.h dispatches by kernels/isa.h, not by libhwy.
find_path(HIGHWAY_INCLUDE_DIRECTORY hwy/highway.h REQUIRED)
farpipe_add_library(kernels farpipe_base)
target_include_directories(farpipe_kernels SYSTEM PUBLIC ${HIGHWAY_INCLUDE_DIRECTORY})
if(FARPIPE_SANITIZERS)
  target_compile_definitions(farpipe_kernels PRIVATE FARPIPE_HAS_SANITIZER)
endif()
