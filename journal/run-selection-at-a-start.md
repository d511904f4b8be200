# How a worker selects its run

**Problem.** Up to 0.3.1, a start guessed from its arguments whether to fork, and the decision was spread over `worker.cc` (943 lines), the
handshake and `run_selection.cc`. The simulator ran none of it. F82, F109, F110 and F200 were each found by a test of real processes.

**Decision.** `RunSelector` is one state machine without I/O. Its inputs are the stored history, the judgement of the arguments, hellos, failed dials
and the time. It answers wait, proceed, adopt or refuse. The transport only asks it whether a session may follow a hello.

## When arguments are refused

| option | result |
| --- | --- |
| At once | A stale worker with the configuration of a fork exits, and systemd does not restart it |
| After 5 s, as in 0.3.1 | The same, whenever its peers start later |
| Never, with `--join` | A typo leaves a worker that waits beside a healthy cluster |
| Once every join address has answered, and a running peer has had the same history for 3 s (chosen) | Waiting peers are no evidence, because they may be as stale. A dead address keeps the worker waiting, and its log and status say why |

An empty worker gives silent addresses only 30 s once a running peer contradicts it. Without that limit, a worker of another run never exited
beside a cluster with one retired address, which `test_worker_with_a_wrong_secret_or_of_another_run_is_refused` showed.

The remaining case is a running peer that is stale itself, at the only join address. The worker then exits, and nothing is lost.

## When a new run may start

| option | result |
| --- | --- |
| Every own address has been tried once (0.3.1) | F200 |
| Every own address has answered | Two workers that join only a third start a run while that one waits for the stored worker |
| A hop count in the hello | Any bound leaves longer chains open, and each level costs a retry of 200 ms |
| A map in the hello, from each joined worker to "all my addresses have answered" (chosen) | Exact for any chain. It has one entry per join address, not per worker. A worker that completes dials again at once, so a pair starts within 1.5 simulated seconds, of which up to 0.4 s open the data |

`launch` skips the search, because its launcher has the history. Meeting a stored run, or another protocol version, ends the search for good.

**What the simulation found.** The first version merged the map of a peer that had dialled this worker, but took the flag "has found a run" only from
dialled peers. Seed 191 of 200 started a second run. The flag now travels with the map.

## Paused workers

| option | result |
| --- | --- |
| One paused worker pauses the run | A forgotten option on one machine would stop a healthy cluster |
| Paused workers lead their stages, and skip the jobs | Leaders would wait for them, and commits for their copies |
| A paused worker hosts no stage, and reports its disk as unusable (chosen) | The commit rule and the copy planner need no new case. It still serves checkpoints. A wholly paused cluster has no leaders, so it mirrors no new pin until it runs again |

## Details that the manual omits

- A running worker answers for its own `--join` addresses ([F414](bug-F414-second-run-after-timeout.md)), so a large cluster's workers need not all ask every address.
- A worker that has met one of another release starts no new run, however long it waits.
- A worker with a value that no run has exits with status 1 only once every `--join` address has answered, and a running worker has the same history.
- With `--resume-only` and without `--join`, an empty worker exits with status 1.
- A paused worker stays paused after a fork, never starts a new run, and only warns about settings that no run has, so its configuration may already be
  that of the fork. Other workers fetch checkpoints from it but send it no copies, so a new pin is mirrored only among workers that are not paused.
- A worker with `--join` and without `--stage` always retries its data. Data that appears late starts a new run only if the configuration names each file
  without wildcards, and each has an llm.c or NumPy header.
- `--advertise` defaults to `--listen`, with the host name in place of `0.0.0.0`. `--machine` defaults to the kernel's boot ID. A new run's secret needs 5 different characters.
