# Clang 14 cannot compile the transport's coroutines under UBSan, so only its decoder is included.
file(GLOB sources CONFIGURE_DEPENDS *.cc)
add_library(fuzz_targets OBJECT ${sources} ${PROJECT_SOURCE_DIR}/src/transport/frame_codec.cc)
target_compile_definitions(fuzz_targets
                           PRIVATE $<TARGET_PROPERTY:farpipe_transport,INTERFACE_COMPILE_DEFINITIONS>)
target_link_libraries(fuzz_targets PUBLIC simulation)

if(FARPIPE_SANITIZERS MATCHES "fuzzer")
  add_executable(fuzz)
  target_link_libraries(fuzz PRIVATE fuzz_targets)
  target_link_options(fuzz PRIVATE -fsanitize=fuzzer)
endif()
