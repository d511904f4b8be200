"""A fork deletes only the abandoned steps that its command has listed."""

import re
import signal

from fork_helpers import ALL_SNAPSHOTS, evaluate, fork_directory, list_pins, read_commits, train
from launched_run import ENDLESS_RUN, FIXED_STAGES, check_success, wait_until
from run_layout import get_checkpoint_directory
from test_abandoned_retention import list_steps
from worker_cluster import FixedAddressGroup


def list_unlisted_steps(status):
    return {entry["step"] for entry in status["unlisted_abandoned_steps"] if entry["run"] == 0}


def test_train_keeps_unlisted_steps_until_it_passes_them_or_they_are_released(run):
    run.configure([], {**ALL_SNAPSHOTS, "training.steps": 30})
    output_directory = run.directory / "train"
    directory = output_directory / "state"
    check_success(train(run))
    hidden_paths = {path: path.read_bytes()
                    for path in get_checkpoint_directory(directory, 0).glob("*.checkpoint")
                    if re.match(r"step0*(10|20|25)-", path.name)}
    for path in hidden_paths:
        path.unlink()
    assert "--run 0 --step 15,29,30\n" in fork_directory(
        output_directory, 5, {"training.steps": 12}).stdout
    for path, content in hidden_paths.items():
        path.write_bytes(content)

    check_success(train(run))
    assert list_steps(directory, 0) == {5, 20, 25}
    assert "step 20 before a rollback: stages 0 1 2 in run 0, unlisted\n" in list_pins(
        output_directory)

    list_pins(output_directory, "--remove", "--step", 25)
    fork_directory(output_directory, settings={"training.steps": 13})
    check_success(train(run))
    assert list_steps(directory, 0) == {5, 20}


def test_fork_through_a_stale_majority_can_be_undone(run):
    stale_stages, current_stages = {"a": 0, "b": 1, "c": 1}, {"d": 0, "e": 1}
    stages = {**stale_stages, **current_stages}
    group = FixedAddressGroup(run, {**ENDLESS_RUN, **FIXED_STAGES, **ALL_SNAPSHOTS}, names="abcde")
    group.start_workers(stages)
    for name in stages:
        group.wait_for_step(name, 1)
    fork_step = wait_until(
        lambda: next((step for step in sorted(list_steps(group.get_directory("a"), 0))
                      if step % 5 == 0 and all(name in group.list_holders(step, stage)
                                               for name, stage in stages.items())), None),
        "all workers hold one snapshot")
    for name in stages:
        group.wait_for_step(name, fork_step)
    group.kill(*stale_stages)
    stale_step = max(max(list_steps(group.get_directory(name), 0)) for name in stale_stages)
    last_step = stale_step - stale_step % 5 + 40
    for name in current_stages:
        group.wait_for_step(name, last_step + 1)
    commit = read_commits(group.get_directory("d"))[last_step - 1]
    group.kill(*current_stages)

    group.start_paused(stale_stages)
    group.fork("a", {"training.steps": last_step - 10}, "--fork-at", fork_step, "--force")
    group.start_workers(current_stages, "--paused")
    group.wait_for_pause(stages)
    group.stop_workers("a")

    group.start_workers(current_stages)
    wait_until(lambda: all(last_step - 15 not in list_steps(group.get_directory(name), 0)
                           for name in current_stages), "the fork deletes what it has passed")
    group.wait_for_exit()
    assert all(last_step in list_steps(group.get_directory(name), 0) for name in current_stages)
    group.start_paused(stages)
    group.wait_for_status("a", lambda status: last_step in list_unlisted_steps(status),
                          "the status names the steps of d and e")
    assert "of run 0, which no fork listed" in group.query("status", "a").stdout
    group.fork("a", {"training.steps": last_step + 5}, "--fork-at", last_step, "--run", 0)
    directories = [group.get_directory(name) for name in current_stages]
    assert evaluate(*directories, "--step", last_step)["digest"] == commit["digest"]


def test_drain_names_unlisted_steps(run):
    stages = {"a": 0, "b": 0}
    group = FixedAddressGroup(run, {**ALL_SNAPSHOTS, "model.layers_per_stage": [1],
                                    "runtime.grace_period_ms": 150000}, names="ab")
    group.start_workers(stages, join="ab")
    assert group.wait_for_exit() == [0, 0]
    paths = {name: next(get_checkpoint_directory(group.get_directory(name), 0).glob(
        "step000000030-*.checkpoint")) for name in stages}
    content = paths["b"].read_bytes()
    for path in paths.values():
        path.unlink()
    # No snapshot of the fork passes step 30.
    group.fork_paused(stages, {"training.steps": ENDLESS_RUN["training.steps"]}, "--fork-at", 25)
    paths["b"].write_bytes(content)
    group.start_workers(stages, "--set=checkpoint.snapshot_every=1000000")
    for name in stages:
        group.wait_for_step(name, 40, run_count=2)
    group.processes["b"].terminate()
    assert group.wait_for_exit("b") == [-signal.SIGTERM]
    assert paths["b"].exists()
    assert "Drained" not in group.read_log("b")
    assert "such as step 30 of run 0. Keep this state directory" in group.read_log("b")


def test_live_rollback_names_every_commit_and_keeps_what_it_lists(run):
    stages = {"a": 0, "b": 1}
    group = FixedAddressGroup(run, {**ENDLESS_RUN, **FIXED_STAGES,
                                    "checkpoint.snapshot_every": 100000}, names="ab")
    group.start_workers(stages)
    group.wait_for_step("a", 1)
    group.fork("a", {"optimizer.learning_rate": 0.002})
    origin_step = group.read_status("a")["forks"][-1]["step"]
    for name in stages:
        group.wait_for_step(name, origin_step + 5, run_count=2)

    output = check_success(group.query("fork", "a", "--fork-at", origin_step,
                                       "--set=optimizer.learning_rate=0.001")).stdout
    listed_steps = re.search(r"--run 1 --step (\S+)", output)[1]
    check_success(group.query("pin", "a", "--run", 1, "--step", listed_steps))
    named_steps = re.findall(r"step ([\d,]+) of run 1|--run 1 --step (\S+)|steps \d+ to (\d+)",
                             output)
    last_step = max(int(step) for groups in named_steps for step in "".join(groups).split(","))
    stored_steps = re.findall(r"step (\d+) before a rollback: .* in run 1",
                              list_pins(group.get_directory("a")))
    assert max(map(int, stored_steps)) <= last_step
