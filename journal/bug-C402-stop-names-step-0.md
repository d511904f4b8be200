# C402: `test_stop_through_a_new_worker_names_no_step_while_logs_are_unread` failed with injected delays

**Found by** an independent model's tests of 074dfce0. The cause was the product bug S400, which the later work had fixed. The unchanged test failed in 0 of 12 stressed runs.
