farpipe_add_test(planner farpipe_planner simulation)
if(FARPIPE_SANITIZERS STREQUAL "thread")
  # Its simulations have one thread.
  set_source_files_properties(protocol_agreement_test.cc PROPERTIES HEADER_FILE_ONLY ON)
endif()
