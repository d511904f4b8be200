# S403: a dead worker with a copied `--advertise` raised no alert

**Found by** an independent model's tests of 074dfce0.

**Cause.** An absent worker counted as replaced if a reachable one of its site had its address. That also holds for two workers that have run side by side with one address.

**Fix.** `SharedAddressTracker` notes a worker that was alive while another had its address: it published a new record or had a session with the other, or both stayed reachable for four peer timeouts.
Such a worker's roster entry has no address, which already means "unknown". So it stays listed after a restart and at new peers, without a change of any format.

| option | why not |
| --- | --- |
| Any moment at which both are reachable | A dead worker stays reachable until its sessions time out, so a quick replacement would alert for 24 hours |
| Refuse the second worker | The same, and workers behind NAT train correctly with an address that nobody can dial |

**Limit.** If the earlier of the two dies within four peer timeouts of the other's start, without a new record, it counts as replaced. No observer can tell the difference.

**Cost.** One pass over the members whenever a worker joins.

**Tests.** `SharedAddressTrackerTest` and `test_dead_worker_with_a_copied_advertised_address_raises_an_alert`.
