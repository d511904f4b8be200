farpipe_add_library(inference farpipe_client)

# The program carries the model file that it exports.
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS modeling_farpipe.py)
file(READ modeling_farpipe.py MODELING_SOURCE)
configure_file(modeling_source.h.in modeling_source.h @ONLY)
target_include_directories(farpipe_inference PRIVATE ${PROJECT_BINARY_DIR}/src)
