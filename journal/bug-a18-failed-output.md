# A18: Failed output ends the run

**Found by** an independent model's test.

**How it showed.** A closed terminal aborted `launch`, a full log ended a starting worker, and moving `tensorboard/` ended `train` and `launch`. An unread pipe stopped a worker's `commits.jsonl`. `evaluate > /dev/full` exited with 0.

**Cause.** `fmt::print` and the appends to reports throw, the progress line was written by the thread that writes the reports, and nothing checked the last flush of stdout.

**Fix.** Progress and warnings go through `base/log_output`, which ignores errors and has a thread for each stream. A caller waits up to 0.5 s for its line, unless the stream is already blocked; that keeps the order between the streams, and costs two context switches per line. `ReportFile` keeps unwritten bytes and retries. `main` checks stdout, which now carries only results. `launch` still needs to write its directory to start a worker or to follow a fork.

**Test.** `test_failed_output.py`.
