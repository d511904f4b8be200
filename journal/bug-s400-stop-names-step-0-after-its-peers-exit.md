# S400: `stop` names step 0 after its peers have exited

**Found by.** An independent model's tests of release 074dfce0. It made `test_stop_through_a_new_worker_names_no_step_while_logs_are_unread` fail now and then (C402).

It was fixed before it was reported: "Peers that exit first" in [S106](bug-s106-stop-after-the-disk-timeout.md) has the cause and the fix. `StopReplyTest` covers it.
