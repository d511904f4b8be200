# The time of `.ci/run`

## Problem

At release 0.3.1, `.ci/run` took 35 minutes with a warm ccache and up to 70 without, on 32 cores. It built four configurations in a row, and
ran 8 end-to-end tests at once although each uses 0.7 cores. A test whose process had failed waited for its timeout of 180 s.

## Compilation

CPU seconds for one file, with GCC 12 on a loaded Zen 5, one run each. The two tables were measured under different loads.

| file | `-O3` | `-O1` | `-O0` | `-fsyntax-only` | Clang 14, `-O1` |
| --- | --- | --- | --- | --- | --- |
| `store.cc` | 10.1 | 7.6 | 6.3 | 2.7 | 7.2 |
| `leader.cc` | 17.7 | 14.6 | 16.6 | 10.0 | 12.6 |
| `fork_command.cc` | 19.5 | 14.3 | 11.4 | 9.4 | 16.2 |
| `query_server.cc` | 21.7 | 18.7 | 18.8 | 10.9 | 16.9 |

The first guess, that optimization dominates, was wrong: parsing and instantiation take half of the time.

| file | fmt header-only | fmt compiled once | with a precompiled header of fmt and the standard library too |
| --- | --- | --- | --- |
| `store.cc` | 7.6 | 3.9 | 4.2 |
| `leader.cc` | 12.8 | 14.3 | 14.7 |
| `fork_command.cc` | 16.7 | 12.2 | 13.7 |
| `query_server.cc` | 21.0 | 16.5 | 15.3 |

Compiling fmt once saves about 4 s in three of the four files, and nothing in `leader.cc`. The precompiled header gained nothing, so there is none.
Debian has only a shared fmt, and the program must not depend on it, so `src/base/fmt_library.cc` instantiates the library from its headers. It was
compiled and linked against fmt 9.1 and 10.1.

## Other changes

These were not timed one by one.

| change | reason |
| --- | --- |
| All targets run side by side, the others at a lower priority than `make test` | Each left most cores idle while its longest test or its last link ran |
| 24 end-to-end tests at once on 32 cores | They mostly wait for emulated links and timeouts |
| `CCACHE_BASEDIR`, and paths of the checkout defined only for the files that use them | A clone in another directory missed the cache |
| TSan skips the simulations that have one thread | They cannot race, and took up to 10 minutes |
| `wait_until` fails once a process has crashed, a required one has exited, or none is left | The failure comes at once, with the log. The first version ignored the children of a killed launcher, and failed a correct test |

A cache for clang-tidy was considered and not built: no packaged tool offers it, and a wrong key would skip a check.

## Result

The first complete run took 1,808 s on 32 cores, with a mostly cold cache for the sanitizers and with other builds and tests on the machine.
With a warm cache, and other work only in its first minute, it took 933 s: `test` 501, then `simulate` 240, and beside them `fuzz` 792, `test-tsan` 827, `lint` 841 and
`test-asan` 933. A cold cache on an idle machine was not timed.
The end-to-end tests under TSan found a race at once: libstdc++ fills the cache of `ctype<char>::narrow` without a lock when two threads
compile a `std::regex`. `main` now fills it first.
