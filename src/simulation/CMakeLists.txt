# The disk is a library of its own, so that the store's tests do not depend on the protocol.
add_library(farpipe_fake_file_system STATIC fake_file_system.cc)
target_link_libraries(farpipe_fake_file_system PUBLIC farpipe_store)

file(GLOB sources CONFIGURE_DEPENDS *.cc)
list(FILTER sources EXCLUDE REGEX "fake_file_system.cc$")
add_library(farpipe_simulation STATIC ${sources})
target_link_libraries(farpipe_simulation PUBLIC farpipe_protocol farpipe_fake_file_system)
