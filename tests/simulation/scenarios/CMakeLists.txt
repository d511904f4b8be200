farpipe_add_test(simulation simulation farpipe_monitor)
if(FARPIPE_SANITIZERS STREQUAL "thread")
  # A simulation has one thread. Only seed_test.cc runs several at once.
  set_property(TARGET simulation_test PROPERTY SOURCES seed_test.cc)
endif()
if(FARPIPE_SANITIZERS)
  # The random seeds cover the same code; these scenarios would take many minutes.
  set_source_files_properties(first_step_test.cc fault_cost_test.cc shared_stage_test.cc fixed_batch_test.cc huge_state_test.cc
                              large_state_test.cc reserve_test.cc late_join_test.cc pool_test.cc rebalancing_test.cc recovery_test.cc scale_test.cc slow_link_test.cc
                              large_takeover_test.cc link_utilization_test.cc slow_network_test.cc partial_delay_test.cc
                              site_choice_test.cc small_site_choice_test.cc large_site_loss_test.cc intermittent_straggler_test.cc
                              returning_replay_test.cc PROPERTIES HEADER_FILE_ONLY ON)
endif()
