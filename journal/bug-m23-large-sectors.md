# M23: Saves fail on a device with sectors above 4 KiB

**Found by** an independent model's test.

**How it showed.** The first save failed with EINVAL on ext4 with 16 KiB sectors.

**Cause.** Direct writes were aligned to 4 KiB.

**Fix.** Their offsets and lengths are aligned to 64 KiB, the largest sector that Linux allows. Up to 128 KiB of each block now passes through the page cache.

**Test.** `test_states_are_saved_on_a_device_with_large_sectors`.
