# Not part of `all`: build it with `cmake --build build --target simulate_job`.
add_executable(simulate_job EXCLUDE_FROM_ALL simulate_job.cc)
target_link_libraries(simulate_job PRIVATE farpipe_planner)
