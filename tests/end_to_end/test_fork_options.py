"""--fork-at and its options after earlier forks and changes of the cluster's workers."""

import json
import shutil

import launched_run
import pytest
from fork_helpers import ALL_SNAPSHOTS, WorkerGroup, evaluate, list_pins, read_runs, train
from launched_run import (ENDLESS_RUN, FIXED_STAGES, check_success, create_workers,
                          generate_tokens, run_farpipe, wait_until, write_shard)

NEW_RATE = {"optimizer.learning_rate": 0.001}


def create_data_options(run, seed):
    path = run.directory / f"train{seed}.bin"
    write_shard(path, generate_tokens(20000, seed=seed))
    return ["--fork-at", 10, f"--set=data.train={path}"]


def read_log(run, name):
    return (run.directory / f"{name}.log").read_text()


def start_and_read_data_overrides(group, *arguments):
    """Runs 15 steps and stops. Returns the run's data_overrides, or None after a refusal."""
    join_count = read_log(group.run, "a").count("Joined run")
    group.start("a", 0, *arguments, is_refused=True)
    wait_until(lambda: (group.get_directory("a") / "address").exists()
               or group.processes["a"].poll() == 1, "worker a listens or exits")
    group.start("b", 1, *arguments, is_refused=True)
    wait_until(lambda: read_log(group.run, "a").count("Joined run") > join_count
               or group.processes["a"].poll() == 1, "worker a joins a run or exits")
    if group.processes["a"].poll() == 1:
        return None
    group.wait_for_step("a", len(group.read_commits("a")) + 15)
    check_success(group.query("stop", "a"))
    assert group.wait_for_exit() == [3, 3]
    return str(read_runs(group.get_directory("a"))[-1]["data_overrides"])


def create_stopped_group(run):
    group = WorkerGroup(run, {**ENDLESS_RUN, **FIXED_STAGES, **ALL_SNAPSHOTS})
    group.start("a", 0)
    group.start("b", 1)
    group.wait_for_step("a", 15)
    check_success(group.query("stop", "a"))
    assert group.wait_for_exit() == [3, 3]
    return group


def test_fork_at_forks_a_run_with_a_guest_stage(run, monkeypatch):
    group = WorkerGroup(run, {**ENDLESS_RUN, **ALL_SNAPSHOTS, "model.layers_per_stage": [1, 3],
                              "runtime.rebalance_delay_ms": 2000})
    for name, stage in [("a", 0), ("b", 1), ("c", 0), ("d", 0)]:
        group.start(name, stage, "--machine", name)
    wait_until(lambda: any(
        worker["name"] != "b" and 1 in worker["hosted_stages"]
        for worker in json.loads(group.query("status", "a", "--json").stdout)["workers"]),
        "stage 1 has a guest replica")
    group.wait_for_step("a", len(group.read_commits("a")) + 15)
    group.kill("b")
    fork_step = len(group.read_commits("b")) // 5 * 5 + 15
    group.wait_for_step("a", fork_step + 5)
    check_success(group.query("stop", "a"))
    assert group.wait_for_exit() == [3, 3, 3]
    options = ["--fork-at", fork_step, "--set=optimizer.learning_rate=0.001"]
    for name in "acd":
        group.start(name, 0, "--machine", name, *options)
    monkeypatch.setattr(launched_run, "TIMEOUT_SECONDS", 30)
    group.wait_for_step("a", fork_step + 5, run_count=2)


def test_return_to_earlier_data_options_is_not_ignored(run):
    group = create_stopped_group(run)
    for seed in [3, 4]:
        overrides = start_and_read_data_overrides(group, *create_data_options(run, seed))
        assert f"train{seed}.bin" in overrides
    seed = 3
    overrides = start_and_read_data_overrides(group, *create_data_options(run, seed))
    assert overrides is None or f"train{seed}.bin" in overrides


def test_dropping_the_data_option_of_a_fork_does_not_roll_back(run):
    group = create_stopped_group(run)
    for options in [create_data_options(run, 3), ["--fork-at", 10]]:
        assert "train3.bin" in start_and_read_data_overrides(group, *options)
    assert len(read_runs(group.get_directory("a"))) == 2


def test_train_resumes_without_the_data_option_of_its_fork(run):
    run.configure([], {"training.steps": 12})
    for options in [[], create_data_options(run, 3), ["--fork-at", 10], ["--fork-at", 10]]:
        check_success(train(run, arguments=options))
    assert len(read_runs(run.directory / "train")) == 2


def test_replaced_worker_forks_to_new_data(run):
    group = create_stopped_group(run)
    assert "train3.bin" in start_and_read_data_overrides(group, *create_data_options(run, 3))
    shutil.rmtree(group.get_directory("a"))
    group.start("b", 1)
    group.start("a", 0)
    group.wait_for_step("a", len(group.read_commits("b")) + 30, run_count=2)
    check_success(group.query("stop", "a"))
    assert group.wait_for_exit() == [3, 3]
    overrides = start_and_read_data_overrides(group, *create_data_options(run, 4))
    assert "train4.bin" in str(overrides)


@pytest.mark.parametrize("command", ["evaluate", "fork"])
def test_step_names_the_abandoned_pin_after_a_later_fork(run, command):
    group = WorkerGroup(run, {**ENDLESS_RUN, **FIXED_STAGES, "checkpoint.snapshot_every": 50,
                              "checkpoint.history_mib": 0})
    group.start("a", 0)
    group.start("b", 1)
    directories = [group.get_directory(name) for name in "ab"]
    group.wait_for_step("a", 152)
    check_success(run_farpipe("pin", *directories, "--step", 150))
    expected_commit = group.read_commits("a")[149]
    expected_result = evaluate(*directories, "--step", 150)
    group.fork("a", NEW_RATE, "--fork-at", 100)
    group.wait_for_step("a", 160, run_count=2)
    assert group.fork("a", {"training.steps": 2000000}) < 350
    wait_until(lambda: "step 150:" not in list_pins(*directories), "the new step 150 expires")
    assert "step 150 before a rollback: stages 0 1" in list_pins(*directories)
    if command == "evaluate":
        actual, expected = evaluate(*directories, "--step", 150)["loss"], expected_result["loss"]
    else:
        run_count = len(read_runs(directories[0]))
        group.fork("a", {"optimizer.learning_rate": 0.003}, "--fork-at", 150)
        group.wait_for_step("a", 151, run_count=run_count + 1)
        actual, expected = group.read_commits("a")[149]["digest"], expected_commit["digest"]
    assert actual == expected


def test_worker_that_missed_a_rollback_forks_to_new_data(run, monkeypatch):
    group = WorkerGroup(run, {**ENDLESS_RUN, **FIXED_STAGES, **ALL_SNAPSHOTS})
    for name, stage in [("a", 0), ("b", 1), ("c", 0)]:
        group.start(name, stage)
    group.wait_for_step("c", len(group.read_commits("a")) + 20)
    group.kill("a")
    group.fork("b", NEW_RATE, "--fork-at", 10)
    group.wait_for_step("b", 20, run_count=2)
    check_success(group.query("stop", "b"))
    assert set(group.wait_for_exit()) == {3}
    options = create_data_options(run, 3)
    group.start("b", 1, *options)
    group.start("a", 0, *options)
    monkeypatch.setattr(launched_run, "TIMEOUT_SECONDS", 30)
    group.wait_for_step("b", 15, run_count=3)


def test_new_worker_of_stage_0_forks_a_running_cluster(run):
    group = create_stopped_group(run)
    group.start("b", 1)
    assert group.list_holders(10, 0) == ["b"]
    shutil.rmtree(group.get_directory("a"))
    group.start("a", 0, "--fork-at", 10, "--set=optimizer.learning_rate=0.001", is_refused=True)
    group.wait_for_step("b", 12, run_count=2)


def test_launch_with_stale_workers_does_not_recompute_commits(run):
    workers = create_workers([2, 2])
    settings = {"model.layers_per_stage": [1, 1], **ENDLESS_RUN}
    for selected_workers, step_count in [(workers, 20), (workers[::2], 150)]:
        run.configure(selected_workers, settings)
        process = run.start_launch()
        run.wait_for_step(len(run.read_commits()) + step_count, process)
        check_success(run_farpipe("stop", run.output_directory))
        assert process.wait() == 0
    committed_step = len(run.read_commits())
    run.configure(workers[1::2], settings)
    process = run.start_launch()
    status = run.wait_for_status(
        lambda status: process.poll() == 1 or status["phase"] == "training", "launch has started")
    assert status["last_commit"]["step"] >= committed_step


def test_launch_refuses_workers_of_which_one_stage_is_stale(run):
    workers = create_workers([1, 1])
    run.configure(workers, {"model.layers_per_stage": [1, 1], "training.steps": 20})
    arguments = ["launch", run.config_path, "--output", run.output_directory, "--no-pin"]
    check_success(run_farpipe(*arguments))
    paths = list(run.output_directory.glob("**/checkpoints/step0000000[12]*-stage1-*"))
    shutil.copytree(max(paths, key=lambda path: path.name).parents[1],
                    run.output_directory / "workers/unlisted")
    for path in paths:
        path.unlink()
    result = run_farpipe(*arguments)
    assert result.returncode == 1 and "hold no step after 5" in result.stderr
