"""`farpipe verify` on the events of a replay that an exclusion has ended."""

import json

from known_bugs import expect_failure
from launched_run import create_workers, run_farpipe


def test_an_abandoned_replay_with_a_faulty_worker_is_no_violation(run):
    """The added events are those of a worker that was cut off together with a faulty one.

    It replayed a committed step from that worker's results. The partition then ended, so the
    replay was not repeated after the exclusion.
    """
    run.launch_and_check(create_workers([2, 2, 2]))
    update = run.read_events("s0a", "update")[-1]
    exclusion = {"version": 1, "sequence": 1, "time": update["time"], "event": "exclude",
                 "stage": 0, "step": 0, "epoch": "2" * 32, "detail": "faulty"}
    with (run.get_worker_directory("s0a") / "events.jsonl").open("a") as file:
        for event in [{**update, "sequence": 0, "digest": "1" * 32}, exclusion]:
            print(json.dumps(event), file=file)
    result = run_farpipe("verify", run.output_directory)
    assert f"at step {update['step']} that is not the committed one" in result.stdout
    with expect_failure("H271"):
        assert result.returncode == 0, result.stdout
