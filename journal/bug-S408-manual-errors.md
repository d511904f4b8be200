# S408: errors in the manual

Found by an independent model that followed the manual.

| error | state |
| --- | --- |
| The paging rule paged nobody after a divergence: all workers exit, so its series vanish | The rule now includes `absent(farpipe_healthy)`. It was not run in a Prometheus server |
| The walkthrough's `plan` proposed a placement, which can differ from the one that it then starts | It now passes `--predict-only` |
| Its second `export` failed, `worker --help` omitted status 5, and the changelog omitted `--revert` | The texts had been corrected since 074dfce0 |

`test_the_commands_of_the_walkthrough_work_as_written` reads the walkthrough's code blocks and runs each command, on four workers with a small checkpoint.
It fails if the page has a command that it did not run. Only the two downloads are left out, and a directory stands in for the bucket. Under stress, it found that a killed replica may lack the newest commit,
so the page now says to copy the other one.

## The contradictions that remain

Each is a difference between the brief and the product, which the manual states. No text can remove one without hiding it.

| | the brief | the product | why it stays |
| --- | --- | --- | --- |
| C2 | Every stage has saved each committed step | Large states are saved at an interval, and the steps between commit with the next saved one | No step is committed before a state that includes it is saved. `checkpoint.commit_every = 1` saves each |
| C16 | Within 3% at 8x | Some runs miss it | It is a property of the codec, and has its own rows |
| C17 | Training advances while each stage has a replica | A commit also waits for its copies and audits | Two machines that disagree cannot decide who is right, so this conflicts with C18 |
| C18 | It never commits wrong work | An only replica has no auditor | Auditing it needs a second machine, so this conflicts with C17 |
| C33 | 1,000 machines and 100,000 steps | Smaller runs were measured | It takes a measurement, not a change |
