"""No sequence of starts, with any arguments, changes a history or starts a second run."""

import os
import random
import shutil

import launched_run
import pytest
from fork_helpers import ALL_SNAPSHOTS, format_overrides, read_runs
from launched_run import ENDLESS_RUN, FIXED_STAGES, generate_tokens, wait_until, write_shard
from worker_cluster import FixedAddressGroup, select_train_data

STORED_STAGES = {"a": 0, "b": 1}
EMPTY_STAGES = {"c": 0, "d": 1}
NEW_RATE = {"optimizer.learning_rate": 0.001}
SETTINGS = {**ENDLESS_RUN, **FIXED_STAGES, **ALL_SNAPSHOTS}


def read_run_id(group, name):
    return group.wait_for_status(name, lambda status: status["phase"] != "starting",
                                 f"{name} has joined a run")["run_id"]


def create_stopped_run(run, *arguments):
    group = FixedAddressGroup(run, SETTINGS, names="ac")
    group.start_workers(STORED_STAGES, *arguments)
    group.wait_for_step("b", 12)
    run_id = read_run_id(group, "a")
    group.stop_workers("a")
    return group, run_id


@pytest.mark.parametrize("is_forked", [False, True])
def test_replacements_that_start_first_wait_for_the_stored_run(run, is_forked):
    """The replacements' configuration alone gives another run than the stored one."""
    group, run_id = create_stopped_run(run, "--set=training.seed=7")
    if is_forked:
        group.edit_config(NEW_RATE)
        group.fork_paused(STORED_STAGES, NEW_RATE)
        run_id = read_runs(group.get_directory("a"))[-1]["run_id"]
    group.start_workers(EMPTY_STAGES)
    for name in EMPTY_STAGES:
        wait_until(lambda: "Joined run" in group.read_log(name) or "waits for an answer "
                   f"from {group.get_address('a')}" in group.read_log(name), f"{name} decides")
        assert not group.get_directory(name).exists()
    group.start_workers(STORED_STAGES)
    for name in "abcd":
        assert read_run_id(group, name) == run_id
        assert group.read_status(name)["new_run"] == "" and "anew" not in group.read_log(name)


@pytest.mark.skipif("FARPIPE_RELEASED_BINARY" not in os.environ, reason="needs an earlier release")
def test_empty_workers_start_no_run_beside_an_earlier_release(run, monkeypatch):
    with monkeypatch.context() as patch:
        patch.setattr(launched_run, "BINARY", os.environ["FARPIPE_RELEASED_BINARY"])
        group = FixedAddressGroup(run, SETTINGS, names="ac")
        group.start_workers(STORED_STAGES)
        group.wait_for_log("b", "step 2/")
    group.start("d", 1, join="c")
    group.start("c", 0, join="ad")
    assert group.wait_for_exit("c") == [1] and "protocol version" in group.read_log("c")
    group.wait_for_status("d", lambda status: "starts no new run" in status["waiting_for"],
                          "d knows of the run")
    assert not any(group.get_directory(name).exists() for name in EMPTY_STAGES)


def test_runs_that_meet_both_name_the_one_with_the_history(run):
    group, stored_id = create_stopped_run(run, "--set=training.seed=7")
    group.start_workers(EMPTY_STAGES, join="c")
    group.wait_for_step("c", len(group.read_commits("a")) + 10)
    group.start("a", 0, join="c")
    group.start("b", 1, join="a")
    for name in "ac":
        status = group.wait_for_status(name, lambda status: status["rival_runs"], "it sees both")
        alert = next(alert for alert in status["alerts"] if alert["kind"] == "rival_run")
        assert status["health"] == "error"
        assert alert["message"].startswith(f"two runs have one secret: run {stored_id} of worker a")
        assert alert["advice"].startswith("Keep the state directories of the run of worker a")
        group.wait_for_log(name, f"error: two runs have one secret: run {stored_id} of worker a")
    group.wait_for_step("b", len(group.read_commits("b")) + 5)


def test_an_empty_worker_with_other_tokens_starts_no_run_beside_a_stored_one(run):
    """F546."""
    group = FixedAddressGroup(run, {**SETTINGS, "model.layers_per_stage": [1]}, names="a")
    group.start("a", 0)
    group.wait_for_step("a", 2)
    write_shard(run.directory / "other.bin", generate_tokens(20000, seed=3))
    group.start("c", 0, *format_overrides(select_train_data(run, "other.bin")), join="a")
    wait_until(lambda: group.processes["c"].poll() is not None
               or "Joined run" in group.read_log("c"), "c decides")
    assert group.processes["c"].poll() == 1, group.read_log("c")
    assert not group.get_directory("c").exists()


def test_a_start_after_the_loss_of_every_machine_says_so(run):
    group, run_id = create_stopped_run(run)
    group.start_workers(STORED_STAGES, join="ab")
    assert read_run_id(group, "a") == run_id and group.read_status("a")["new_run"] == ""
    group.kill("a", "b")
    for name in STORED_STAGES:
        shutil.rmtree(group.get_directory(name))
    group.start_workers(STORED_STAGES, join="ab")
    group.wait_for_step("b", 1)
    group.start("c", 1, join="a")
    for name in "abc":
        group.wait_for_log(name, "the run began anew at step 0")
        assert "began anew at step 0" in group.read_status(name)["new_run"]
    assert "began anew at step 0" in group.query("status", "a").stdout


def test_a_replacement_of_a_diverged_run_does_not_advise_another_run(run, faults):
    group = FixedAddressGroup(run, SETTINGS, names="ac")
    group.start_workers(STORED_STAGES)
    group.wait_for_step("b", 12)
    group.query("fork", "a", "--set=optimizer.learning_rate=1e30")
    assert group.wait_for_exit() == [1, 1]
    # The run fails again once b is back. Worker c has then saved no step.
    faults.set_rules("write c/checkpoints/ errno 28")
    group.start("a", 0)
    group.start("c", 0)
    group.wait_for_log("c", "Joined run")
    group.start("b", 1)
    assert group.wait_for_exit() == [1, 1, 1]
    log = group.read_log("c")
    assert "The run diverged" in log and "start another" not in log
    assert "the others hold its history" in log and "--paused" in log


@pytest.mark.parametrize("seed", range(2))
def test_no_sequence_of_starts_changes_the_history(run, seed):
    """Only a and b start with the whole history; the others are stale, empty or wiped."""
    generator = random.Random(seed)
    stages = {**STORED_STAGES, **EMPTY_STAGES}
    group, _ = create_stopped_run(run, "--set=training.seed=7")
    group.names = "ab"
    stale_path = shutil.copytree(group.get_directory("a"), run.directory / "stale")
    for index in [3, 4]:
        write_shard(run.directory / f"train{index}.bin", generate_tokens(20000, seed=index))
    new_data = select_train_data(run, "train3.bin")
    group.fork_paused(STORED_STAGES, new_data, "--fork-at", 10)
    group.fork_paused(STORED_STAGES, {**new_data, **NEW_RATE}, "--fork-at", 5)
    run_ids = [record["run_id"] for record in read_runs(group.get_directory("a"))]
    choices = [*map(format_overrides, [
        {}, new_data, NEW_RATE, {**new_data, **NEW_RATE}, {"training.seed": 7},
        {"training.seed": 8}, {"optimizer.learning_rate": 0.5}, {"training.steps": 3},
        {"data.train": [f"{run.directory}/train4.bin"]}]),
        ["--fork-at", 5], ["--fork-at", 10, "--revert", "data"], ["--paused"], ["--resume-only"]]

    def check_histories():
        for name in stages:
            own_ids = [record["run_id"] for record in read_runs(group.get_directory(name))]
            assert own_ids == (run_ids if name in "ab" else run_ids[:len(own_ids)]), name

    def has_decided(name):
        return group.processes[name].poll() is not None or any(
            text in group.read_log(name) for text in ["Joined run", "cannot connect", "waiting"])

    for _ in range(5):
        for name in EMPTY_STAGES:
            if generator.random() < 0.7:
                shutil.rmtree(group.get_directory(name), ignore_errors=True)
            if not group.get_directory(name).exists() and generator.random() < 0.3:
                shutil.copytree(stale_path, group.get_directory(name))
        for name in generator.sample(list(stages), len(stages)):
            group.start(name, stages[name], *generator.choice(choices), join="abcd")
            wait_until(lambda: has_decided(name), f"{name} has decided")
            check_histories()
        group.kill(*group.processes)
        check_histories()

    group.start_workers(stages)
    for name in stages:
        group.wait_for_step(name, 15, run_count=3)
    check_histories()
    group.stop_workers("a")
    digests = {name: [line["digest"] for line in group.read_commits(name)[:15]] for name in stages}
    assert all(digests[name] == digests["a"] for name in stages)
