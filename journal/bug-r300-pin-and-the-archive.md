# R300: `pin` confirmed a pin that the archive lacked

In the [check of the archive](independent-check-archive.md), a pin that was made during an outage was lost with all disks, and its step then expired in the archive. `pin` had printed no warning.

`pin` now confirms a step only if one listing of the archive has both the step and an active pin of it whose removal no worker has. Otherwise it warns, and says which part is missing.

| target | how it knows |
| --- | --- |
| A running cluster | A worker's status has the pins of its last listing. `pin` waits up to 10 s, after it has released its lease |
| `train`, or stopped workers | It uploads the pins itself, as `fork` does its record, unless the archive has another run or none |

| other option | why not |
| --- | --- |
| Wait until the step is archived | A large stage takes 40 minutes on its share of a link |
| Fail, and remove the pin | The pin on the disks is worth more than none, most of all during an outage |
| Accept only this command's own pin | A worker uploads pins between tasks, so repeating the command during long uploads might never confirm one |
| Use the status's `missing_permanent_steps` | It is as old as the worker's last round, and so may predate the pin |

It had a twin. Pins were uploaded in the order of their random tags, so the removal of a step's earlier pin could arrive before its later pin, and another worker could delete the step in between. Removals now go last.

**The limit:** a worker that has listed the archive just before the pin arrived, and lacks the pin, can still delete the step. Its holders then upload it again, as for an [origin](archive.md#retention).

**Tests.** `test_archive.py`, `test_archive_workers.py`.
