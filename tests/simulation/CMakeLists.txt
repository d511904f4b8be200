file(GLOB sources CONFIGURE_DEPENDS *.cc)
list(FILTER sources EXCLUDE REGEX "_main.cc$")
add_library(simulation STATIC ${sources})
target_compile_definitions(simulation PRIVATE FARPIPE_CONFIG_DIRECTORY="${PROJECT_SOURCE_DIR}/configs")
target_link_libraries(simulation PUBLIC farpipe_simulation farpipe_audit farpipe_trainer test_support)

add_executable(simulate simulate_main.cc)
target_link_libraries(simulate PRIVATE simulation)
if(NOT FARPIPE_SANITIZERS)
  # A quarter of a seed's time is glibc's malloc.
  target_link_libraries(simulation PUBLIC mimalloc)
  target_compile_definitions(simulation PRIVATE FARPIPE_USES_MIMALLOC)
endif()

add_subdirectory(scenarios)
