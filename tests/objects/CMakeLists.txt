farpipe_add_test(objects farpipe_objects)

add_executable(object_tool tool/object_tool.cc)
target_link_libraries(object_tool PRIVATE farpipe_objects)
