"""history_checker.py accepts a correct history, and names each error that is planted in it.

The fixture is the record.jsonl of `history_load.py --seed 2 --seconds 30`. It has five forks, two
of them rollbacks, pins, a stop, a crash of all workers and damaged files.
"""

import json
import lzma
import re

import pytest
from history_checker import Checker, report_violations
from released_runs import FIXTURE_DIRECTORY


@pytest.fixture
def events():
    with lzma.open(FIXTURE_DIRECTORY / "history" / "record.jsonl.xz") as file:
        return [json.loads(line) for line in file]


def get_last_status(checker):
    return checker.list_requests("status")[-1]["reply"]


def get_first_reply(checker, command):
    return checker.list_requests(command)[0]["reply"]


def get_first_event(checker, kind):
    return checker.list_events(kind)[0]


def replace_output(command, pattern, replacement):
    """Edits the first successful request of that command."""
    def plant_error(checker):
        request = checker.list_requests(command)[0]
        request["stdout"] = re.sub(pattern, replacement, request["stdout"], count=1)

    return plant_error


def clear_directories(*keys):
    return lambda checker: [directory[key].clear()
                            for directory in checker.directories for key in keys]


def update_crashed_stores(**fields):
    return lambda checker: [store.update(fields)
                            for store in get_first_event(checker, "crash_state")["stores"].values()]


def change_checkpoint_digest(checker):
    checker.directories[0]["checkpoints"][0][2] = "0"


def repeat_first_export(checker):
    exports = [request for request in checker.list_requests("export") if not request["step"]]
    exports[-1]["reply"] = exports[0]["reply"]


def export_abandoned_step(checker):
    """Run 3 rolled run 1 back to step 250."""
    reply = {"step": 260, "digest": checker.get_commit(1, 260)["digest"], "hashes": {}}
    checker.references[1]["results"]["export 260"] = reply
    checker.list_requests("export")[-1].update(step=None, reply=reply)


def fail_verify_without_damage(checker):
    for event in checker.list_events("disk"):
        event["fault"] = "empty_disk"
    checker.list_requests("verify")[0]["status"] = 1


def delete_second_site(checker):
    site_names = [name for name, site, _ in checker.cluster["layout"] if site == "site1"]
    for directory in checker.directories:
        if directory["worker"] in site_names:
            directory["checkpoints"].clear()


def add_ineffective_stop(checker):
    """It precedes the first fault, which would excuse it."""
    time = checker.cluster["time"] - 100
    checker.events[1:1] = [
        {"kind": "request", "command": "stop", "status": 0, "start": time, "end": time,
         "time": time, "stdout": ""},
        {"kind": "stopped", "time": time + 1, "running": ["w0"], "steps": {}}]


# The check that must fail, and the function that edits the events of a Checker.
PLANTED_ERRORS = {
    "P1 checkpoint": change_checkpoint_digest,
    "P1 logged_commit": lambda checker: checker.directories[0]["commits"][3].update(loss=1.0),
    "P1 status_commit": lambda checker: get_last_status(checker)["last_commit"].update(digest="0"),
    "P2 commit_regression":
        lambda checker: get_last_status(checker).update(last_commit=checker.get_commit(0, 1)),
    "P2 lost_commit": update_crashed_stores(step=1),
    "P2 unsaved_commit": update_crashed_stores(checkpoints=[]),
    "P13 final_export": repeat_first_export,
    "P13 final_step_deleted": clear_directories("checkpoints"),
    "P13 final_step_unmirrored": delete_second_site,
    "P13 no_finish": lambda checker: get_first_event(checker, "finish")["statuses"].update(w0=None),
    "P17 no_progress":
        lambda checker: get_first_event(checker, "progress").update(is_advancing=False),
    "P18 stall_cause": lambda checker: get_last_status(checker).update(phase="stalled"),
    "P35 origin_deleted": clear_directories("checkpoints"),
    "P38 unrequested_pin": lambda checker: checker.directories[0]["pins"].append("7-0"),
    "P39 lost_pin": clear_directories("pins"),
    "P39 lost_removal": clear_directories("pins"),
    "P39 pin_deleted": clear_directories("checkpoints"),
    "P40 archive_export":
        lambda checker: get_first_event(checker, "archive_export")["reply"].update(digest="0"),
    "P40 pinned_state_missing": clear_directories("checkpoints", "pinned"),
    "P41 incomplete_history": lambda checker: checker.directories[0]["commits"].pop(2),
    "P41 silent_rollback": replace_output("fork", r"at step \d+", "at step 1"),
    "P43 lost_fork": replace_output("fork", r"Run \w+", "Run 0"),
    "P43 stale_run_status":
        lambda checker: get_last_status(checker).update(run_id=checker.references[0]["run_id"]),
    "P45 fork_id": lambda checker: checker.references[1].update(run_id="0"),
    "P46 conflicting_forks": lambda checker: checker.directories[1]["runs"][1].update(run_id="0"),
    "P48 fork_step": lambda checker: checker.list_requests("fork")[0].update(step=1),
    "P52 survives_stop": add_ineffective_stop,
    "P65 fields": lambda checker: get_last_status(checker).pop("links"),
    "P65 tokens_seen": lambda checker: get_last_status(checker).update(tokens_seen=1),
    "P65 unknown_run": lambda checker: get_last_status(checker).update(run_id="0"),
    "P66 speed":
        lambda checker: get_last_status(checker).update(is_overdue=True, tokens_per_second=1),
    "P67 false_worker_excluded": lambda checker: get_last_status(checker)["alerts"].append(
        {"kind": "worker_excluded", "message": "w0 is excluded"}),
    "P72 exit_status": lambda checker: get_first_event(checker, "exit").update(status=-6),
    "P74 false_violation": fail_verify_without_damage,
    "P92 abandoned_model": export_abandoned_step,
    "P92 wrong_evaluate": lambda checker: get_first_reply(checker, "evaluate").update(loss=1.0),
    "P92 wrong_export": lambda checker: get_first_reply(checker, "export")["hashes"].clear(),
    "P92 wrong_generate": replace_output("generate", "^", "x"),
    "P106 client_crash": lambda checker: checker.list_requests("export")[0].update(status=-11),
}


def test_accepts_a_correct_history(events):
    assert Checker(events).find_violations() == []


@pytest.mark.parametrize("check", PLANTED_ERRORS)
def test_rejects_a_planted_error(events, check):
    PLANTED_ERRORS[check](Checker(events))
    assert check in [name for name, _ in Checker(events).find_violations()]


def test_refuses_a_record_without_a_reference_for_each_run(events):
    with pytest.raises(ValueError, match="5 reference runs, expected 6"):
        Checker(events[:-1])


def test_exit_status_is_1_after_a_violation(events, tmp_path):
    record_path = tmp_path / "record.jsonl"
    for expected_status in [0, 1]:
        record_path.write_text("".join(json.dumps(event) + "\n" for event in events))
        assert report_violations(record_path) == expected_status
        change_checkpoint_digest(Checker(events))


def test_rejects_an_abandoned_step_that_nobody_pinned(events):
    checker = Checker(events)
    reply = {"step": 259, "digest": checker.get_commit(1, 259)["digest"], "hashes": {}}
    checker.references[1]["results"]["export 259"] = reply
    checker.list_requests("export")[-1].update(
        step=259, reply=reply, stderr="note: step 259 is the pinned one from before a rollback")
    assert "P92 abandoned_model" in [check for check, _ in checker.find_violations()]


def test_rejects_exit_status_5_for_a_step_that_no_fault_destroyed(events):
    checker = Checker(events)
    checker.list_events("exit")[-1].update(
        status=5, last_line="The final step is in each of the sites site0, site1. Step 7 is not "
        "mirrored, so releasing a site may lose it.")
    assert "P72 exit_status" in [check for check, _ in checker.find_violations()]
