# S408: errors in the manual

Found by an independent model that followed the manual.

| error | state |
| --- | --- |
| The paging rule paged nobody after a divergence: all workers exit, so its series vanish | The rule now includes `absent(farpipe_healthy)`. It was not run in a Prometheus server |
| The walkthrough's `plan` proposed a placement, which can differ from the one that it then starts | It now passes `--predict-only` |
| Its second `export` failed, `worker --help` omitted status 5, and the changelog omitted `--revert` | The texts had been corrected since 074dfce0 |

These are texts only, so they have no test.
