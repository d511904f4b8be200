# Not part of `all`: build one with `cmake --build build --target stage_benchmark`.
foreach(name stage_benchmark microbatch_benchmark)
  add_executable(${name} EXCLUDE_FROM_ALL ${name}.cc)
  target_include_directories(${name} PRIVATE ${PROJECT_SOURCE_DIR}/tests)
  target_link_libraries(${name} PRIVATE farpipe_trainer)
endforeach()
