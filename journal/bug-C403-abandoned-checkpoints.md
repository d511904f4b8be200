# C403: `test_launch_deletes_them_before_a_short_fork_finishes` failed with injected delays

**Found by** an independent model's tests of 074dfce0. The cause was the product bug A413. After its fix, the unchanged test failed in 0 of 12 stressed runs.
