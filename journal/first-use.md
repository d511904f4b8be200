# Following the manual as a new user

Everything ran from `debootstrap --variant=minbase` roots of Debian 12, on a loaded 32-core Zen 5 virtual machine.

| trial | result |
| --- | --- |
| `git clone git://...`, `make demo`, `make package`, `make install`, with only `git` and `make` installed | Passed; the demo took 4 minutes on 8 cores, packages and build included |
| `make test` as an ordinary user with `sudo` | Passed, except that Chromium did not start without `chromium-sandbox`, which is now installed |
| The main job from the .deb (2 steps), and from the tarball without root (11 steps of shorter sequences) | Passed, and `verify` too |
| The deployment guide: four `systemd-nspawn` containers, each with its own systemd and network namespace, in three subnets at 200 Mbit/s | Start in any order, add, retire, `SIGKILL`, reboot, remote export, `stop` and resume all worked after the fixes below |
| The same tokens as llm.c (16 and 32 bits), nanoGPT and Megatron files written with NumPy | One digest |
| Text, JSON Lines and TOML with other line ends, marks, scripts and damage | No misread. UTF-16, compressed files, JSON arrays and CR-only JSON or TOML are refused with the line |
| A trace of 24 workers (12 MB) in Chromium's trace viewer | All 88,800 slices and 34,367 of 34,369 arrows, in 2.7 s. It warns that both ends of an arrow have the argument `bytes` |
| A launch of 240 workers | `status` 0.02 s, `/metrics` 0.09 s for 328 KB, `stop` 0.6 s. The page draws 960 workers in 48 ms |
| A 1.3B export in transformers | Loads and generates |

Not tried: Perfetto itself, which Debian and conda-forge do not package (Debian's Chromium lacks the trace viewer too; the
copy in `golang-1.19-src` was used); the guide's `modprobe` and `sysctl`, which a container may not run; Ubuntu.

## What was wrong

- The unit's unprivileged user could not read `/root`. That stopped even the workers that need no data, because the
  error had another type than a missing file's.
- The guide never created `/etc/farpipe`, and only a comment in the unit said where data may be.
- `status` of a state directory said `not_running` on a machine that could not resolve `localhost`.
- A misspelled option gave exit status 109, which the unit would have restarted forever.
- With 240 workers the page's curves were three screens down.
- `stop` named every worker that had ever been lost, and the status kept up to 128 of them.

## generate

Without a key-value cache, 100 tokens of the 1.3B model took 39 s, and each token of a long prompt repeats the whole prompt.
A separate single-query attention would have been a second implementation with other rounding. Instead the training kernel
skips the query blocks before the first new token, so cached and uncached results are equal bit for bit. It still packs all
keys and computes one block of queries per token. 400 tokens of the 20M model on one thread, alternately: 11.2, 11.6 and
11.3 s before; 2.8, 2.1 and 2.5 s after. The 1.3B model was not timed again.

## What a verdict explains in verify

Any verdict used to turn every divergence of a run into a note. Results are now compared within an epoch, and a difference is
a note only if that epoch ended and the step was computed again, or if it is a state of an excluded worker.

The simulator then reported 10 of 2,000 runs with a faulty worker, in which that worker had logged a differing result or state
that no verdict covered and no commit had used. Excusing its messages that nobody decoded was tried and dropped: the same runs
also differ in a codec version or a gradient, and the logs do not say whose gradient entered the total. Audits are a sample,
so such a result may have been committed, and `verify` keeps calling it a violation. The simulator, whose oracle knows better,
accepts exactly those that name its faulty worker.

## Not built

A hung disk in `launch --faults`. Without root, it needs either a hook in the worker or `ptrace` on its disk thread, beside the
speed limiter's signals. The simulator covers it, and one test blocks a worker's files with FIFOs.
