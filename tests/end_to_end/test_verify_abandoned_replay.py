"""`farpipe verify` on the events of a replay that an exclusion has ended."""

import json

import pytest

from launched_run import FIXED_STAGES, create_workers, read_json_lines, run_farpipe


def flip_last_bit(digest):
    return f"{int(digest, 16) ^ 1:032x}"


@pytest.mark.parametrize("altered_kinds, expected_status", [
    (["decode", "encode", "add", "update"], 0), (["update"], 1)])
def test_only_a_replay_with_a_faulty_workers_inputs_is_no_violation(run, altered_kinds,
                                                                    expected_status):
    """The added events are those of a worker that was cut off together with a faulty one.

    It replayed a committed step. The partition then ended, so the replay was not repeated after
    the exclusion. With the committed inputs, another state contradicts the commit.
    """
    run.launch_and_check(create_workers([1, 1]),
                         {**FIXED_STAGES, "model.layers_per_stage": [1, 1]})
    step = run.settings["training.steps"]
    path = run.get_worker_directory("s1a") / "events.jsonl"
    events = [event for event in read_json_lines(path)
              if event["step"] == step and event["event"] in altered_kinds]
    for event in events:
        event["digest"] = flip_last_bit(event["digest"])
        if event["event"] == "update" and "add" in altered_kinds:
            event["detail"] = flip_last_bit(event["detail"])
        if event.get("message") == "validation":
            event["detail"] = str(int(event["detail"]) + 1)
    events.append({"version": 1, "time": events[-1]["time"], "event": "exclude", "stage": 0,
                   "step": 0, "epoch": "2" * 32, "detail": "faulty"})
    first_sequence = read_json_lines(path)[-1]["sequence"] + 1
    with path.open("a") as file:
        for sequence, event in enumerate(events, first_sequence):
            print(json.dumps({**event, "sequence": sequence}), file=file)
    result = run_farpipe("verify", run.output_directory)
    assert f"at step {step} that is not the committed one" in result.stdout
    assert result.returncode == expected_status, result.stdout
