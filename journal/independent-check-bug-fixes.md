# Independent checks of da3f1770, and of the fixes after it

Seven models that wrote none of the code ran the unchanged programs as separate processes. Each find repeated, and passed without its trigger. [The list of bugs](bugs.md) has them from 500 on.

| program | part | what ran | finds |
| --- | --- | --- | --- |
| da3f1770 | Takeovers, drains and updates | 27 recorded loads, 234 drains and 43 site losses | 6 |
| da3f1770 | Buckets, chats and readers | 10 fault schedules, 32 model shapes and 33 patterns | 8 |
| da3f1770 | The archive and the upgrade | 12 fault schedules, 20 sequences of forks, and 14 stored runs of 074dfce0 | 8 |
| The fixes | Data forks, drains and exports | 26 fork scenarios, 67 drains, 27 site losses and 24 exports | 10, of which 4 were regressions |
| The fixes | The commit log and upgrades | 50 seeds of log damage, 37 backups and 36 failed upgrades | 4, of which 2 were regressions |
| The fixes | Stale forks | 79 concurrent forks and 248 data forks | 8, of which 3 were regressions |
| The fixes | The end of a run, and mixed settings | 26 new seeds of the core load. One reported no commit, because the harness timed out on overloaded cores | 6, of which 2 were regressions |

No run had a wrong digest. The fixes of the last four rows' finds have had no independent test. Nor have the fixes of long histories, reboots and bucket outages, which were only read.

**The upgrade.** All 14 stored runs continue and fork with equal digests, and their 81 stored steps export equal tensors. The script that compares them reports a difference nevertheless, because it hashes `model.safetensors`, whose tensors now have another order.

**Examined leads.** Read errors on the final step and on an abandoned pin are [M520](bug-M520-unreadable-mirror.md), and the limit of 128 absent workers is [F520](bug-F520-evicted-workers.md).
A relay repeats `stop`, `pin --remove` and `fork` to a restarted worker, but only within the timeout of that one query. By the code, that loses nothing: a removal names the pins' tags, and a fork has the history that its majority accepted.

**Leads that nobody has examined.**

- A worker apparently missed a divergence just after a live fork, and kept dialling its exited peers (seen once).
- With `assistant_only_loss`, a step without answers reports a loss of 0, and a slow bucket makes `status` report hung jobs.
- A stored worker with the wrong secret now trains alone, as a cut-off worker does, and warns.
