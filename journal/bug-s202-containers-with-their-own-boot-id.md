# S202: A container's own boot ID hid its worker

**Found by** an independent model's test. systemd-nspawn mounts another file over `/proc/sys/kernel/random/boot_id`.

**Directories.** A worker proved that it holds a directory by boot ID, device and inode, so `status DIR` on the host said `not_running`, and
`stop DIR` failed. Now the device and inode suffice if the directory is locked; a cloned disk on another machine has both, but no lock.
A twin: a locked directory whose address is not reachable from here, as with a separate network namespace, is `unresponsive`. The test of
the lock takes a shared one, so that two clients do not take each other for a worker.

**Machines.**

| option | result |
| --- | --- |
| The boot time in `/proc/stat` | It depends on the wall clock, and machines that are rented together share it. Not built |
| All containers that hide the boot ID are one machine | A cluster of such containers on many hosts would keep one copy. Not built |
| **The kernel's boot ID where the container is given the host's procfs (`/run/host/proc`); otherwise a warning, and the manual** | Chosen |

**Tests.** `test_containers.py`, with mount namespaces. No real systemd-nspawn was run.
