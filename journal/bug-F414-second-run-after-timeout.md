# F414: empty workers started a second run after 30 s

**Found by** an independent model's test of 074dfce0. The manual had listed it as a known issue.

**How it showed.** Workers b and c are empty, and join a, b and c. Worker a has the only copy of the run, and is away. After 30 s, b and c start at step 0.

**Cause.** `RunSelector::UpdateSearch` took 30 s of silence for the answer "no run here". The timeout was there so that a wrong or retired address could not block a first start, and it also hid [A405](bug-A405-slow-start.md).

**Fix.** The search has no timeout. After 5 s the log and `status` name the addresses that are unreachable, and the remedy. In a large cluster that list reaches every worker through its delegate.

## An address that is dead at the very first start

| option | result |
| --- | --- |
| A longer timeout | The same bug, later |
| An option such as `--new-run` | It stays in a unit's environment file, and starts the second run at the next replacement |
| Join any new run that one listed worker has started | A worker with a short list would override those that list the stored one (F200) |
| `farpipe forget` for addresses | One command for any cluster, but a new feature, and a set that must spread through hellos and expire |
| Start a worker there, or restart the waiting workers without that address (chosen) | They have stored nothing, and whatever started them can start them again |

Without the timeout, two other waits would have been endless:

- **A worker that had answered, and was then removed or renamed.** The others kept its entry "still searching", and handed it to each restarted worker, so restarting them one by one never ended the wait.
  Expiring such entries would have been F414 again, for the addresses of that worker. Instead a search that has learned nothing for 30 s begins a new round, in which all addresses must answer again.
- **An address that dies between the start of the run and its first commit.** A running worker answered only for the addresses that its members advertised, so the only worker of a stage could wait for a commit that needed it.
  It now answers for its whole list, which had answered when the run began. That also works if `--join` spells an address differently from `--advertise`.

**Tests.** `test_empty_workers_start_no_run_while_a_join_address_is_away`, which was the expected failure, and in `NewRunTest` the five cases from `WaitsForARefusedAddressOfAnyJoinedWorkerUntilItIsRemoved` on.

**Cost.** A first start with a wrong address needs an operator. The hello has more fields.
