"""Pins that arrive during a deletion, after the end of a run, or from a damaged policy."""

import re

from fork_helpers import ALL_SNAPSHOTS, WorkerGroup, list_pins
from launched_run import (ENDLESS_RUN, FIXED_STAGES, check_success, read_json_lines, run_farpipe,
                          wait_until)
from test_mirroring import UNMIRRORED_EXIT_STATUS, machines  # noqa: F401
from worker_cluster import FixedAddressGroup

SLOW_DELETION = "unlink step000000003-stage0 delay 3000"


def test_pin_during_a_deletion_by_train_is_refused(run, faults):
    run.configure([], {**ENDLESS_RUN, "model.layers_per_stage": [1]})
    faults.set_rules(SLOW_DELETION)
    directory = run.directory / "train"
    run.start_process(["train", run.config_path, "--output", directory, "--threads", 1],
                      run.directory / "train.log")
    wait_until(lambda: any(directory.glob("state/runs/*/checkpoints/step000000005-*.checkpoint")),
               "step 3 expires")
    result = run_farpipe("pin", directory, "--step", 3)
    wait_until(lambda: len(read_json_lines(directory / "commits.jsonl")) > 8, "step 9 commits")
    lines = [line for line in list_pins(directory).splitlines() if "pinned" in line]
    assert lines == (["step 3: stages 0, pinned"] if result.returncode == 0 else [])


def test_pin_is_not_confirmed_without_a_second_site(run):
    group = FixedAddressGroup(run, {**ENDLESS_RUN, **ALL_SNAPSHOTS, **FIXED_STAGES,
                                    "model.layers_per_stage": [1]}, names="abc")
    group.start_workers({"a": 0, "b": 0})
    group.start("c", 0, site="west")
    group.wait_for_step("c", 10)
    group.wait_for_status("a", lambda status: len(status["workers"]) == 3, "a knows c")
    assert "another site" not in check_success(group.query("pin", "a", "--step", 5)).stderr
    group.kill("c")
    result = check_success(group.query("pin", "a", "--step", 10))
    assert "no worker of another site has the pin yet" in result.stderr


def test_pin_during_a_deletion_by_a_worker_is_not_confirmed(run, faults):
    faults.set_rules(SLOW_DELETION)
    group = WorkerGroup(run, {**ENDLESS_RUN, **FIXED_STAGES, "model.layers_per_stage": [1]})
    group.start("a", 0)
    group.start("b", 0)
    wait_until(lambda: all(any(event["step"] >= 5 for event in run.read_events(name, "commit"))
                           for name in "ab"), "step 3 expires")
    directories = list(map(group.get_directory, "ab"))
    result = run_farpipe("pin", *directories, "--step", 3)
    for name in "ab":
        group.wait_for_step(name, 12)
    assert result.stderr or "step 3: stages 0, pinned" in list_pins(*directories)


def test_finished_workers_report_and_then_mirror_a_new_pin(run, machines):  # noqa: F811
    names = ["a0", "a0x", "b1", "b1x"]
    machines.configure({"training.steps": 9, "checkpoint.keep_last": 4})
    machines.start_workers(*names)
    machines.wait_for_exits()
    check_success(run_farpipe("pin", run.get_worker_directory("a0x"), "--step", 7))

    def restart_workers(*restarted_names, exit_code=0):
        machines.start_workers(*restarted_names)
        machines.wait_for_exits(exit_code)
        return (run.directory / "a0x.log").read_text().splitlines()[-1]

    last_line = restart_workers("a0x", exit_code=UNMIRRORED_EXIT_STATUS)
    assert "its copies are unchecked" in last_line
    assert "Step 7" not in restart_workers(*names)
    for site in "ab":
        machines.export_step([name for name in names if name[0] == site], 7)
    assert "Step 7" not in restart_workers("a0x", exit_code=UNMIRRORED_EXIT_STATUS)


def test_damaged_policy_pins_the_steps_that_all_stages_store(run):
    group = WorkerGroup(run, {**ENDLESS_RUN, **FIXED_STAGES, **ALL_SNAPSHOTS})
    stages = {"a": 0, "b": 1}
    for name, stage in stages.items():
        group.start(name, stage)
    group.wait_for_step("b", 17)
    group.kill(*stages)
    for name in stages:
        (group.get_directory(name) / "retention").write_text("damaged")
        for path in group.get_directory(name).glob("runs/*/checkpoints/step000000010-stage0-*"):
            path.unlink()
    for name, stage in stages.items():
        group.start(name, stage, "--set=checkpoint.snapshot_every=1000")
    wait_until(lambda: all((group.get_directory(name) / "retention").read_text() != "damaged"
                           for name in stages), "both workers record the policy")
    group.wait_for_step("b", len(group.read_commits("b")) + 10)
    listing = list_pins(*map(group.get_directory, stages))
    assert {"step 5: stages 0 1, pinned", "step 15: stages 0 1, pinned"} <= set(
        listing.splitlines())
    assert not re.search(r"step 10: .*pinned", listing)


def test_stop_through_a_new_worker_waits_for_the_logs_of_the_others(run, machines):  # noqa: F811
    machines.configure({**ENDLESS_RUN, "checkpoint.snapshot_every": 1,
                        "checkpoint.keep_snapshots": 20, "checkpoint.history_mib": 0})
    machines.start_workers("a0", "b1")
    machines.wait_for_step("b1", 20)
    for name in ("a0", "b1"):
        machines.retire_worker(name)
    machines.faults.set_rules("read b1/checkpoints/ delay 200")
    machines.start_workers("a0x", "b1")
    machines.wait_for_status("a0x", lambda status: len(status["workers"]) >= 2)
    output = check_success(machines.run_client("stop", machines.get_address("a0x"))).stdout
    assert all(int(step) >= 20 for step in re.findall(r"step (\d+)", output)), output
