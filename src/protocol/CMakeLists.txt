farpipe_add_library(protocol farpipe_stage farpipe_store farpipe_fork)
file(GLOB sources CONFIGURE_DEPENDS */*.cc)
target_sources(farpipe_protocol PRIVATE ${sources})
