"""`farpipe fork`: its targets, rollbacks, repetitions, crashes and --output."""

import os
import pathlib
import re
import shutil
import signal

import pytest
from disk_faults import DiskFaults
from fork_helpers import (ALL_SNAPSHOTS, WorkerGroup, create_data_setting, evaluate, fork_directory,
                          list_losses, read_commits, run_fork, run_printed_fork, train,
                          train_commits)
from launched_run import (ENDLESS_RUN, FIXED_STAGES, TIMEOUT_SECONDS, check_success, create_workers,
                          read_tree, run_farpipe, wait_until)
from released_layouts import extract_layout
from run_layout import list_checkpoint_paths, read_history
from worker_cluster import FixedAddressGroup

NEW_RATE = {"optimizer.learning_rate": 0.01}
SHORT_RUN = {**ALL_SNAPSHOTS, "training.steps": 15}


def check_refusal(result, *expected_texts):
    assert result.returncode == 1, result.stdout + result.stderr
    for text in expected_texts:
        assert text in result.stderr


def list_open_paths(pid):
    try:
        return [path.readlink() for path in pathlib.Path(f"/proc/{pid}/fd").iterdir()]
    except FileNotFoundError:  # The process has closed one of them.
        return []


def test_a_rollback_needs_a_value_for_each_change_that_it_abandons(run):
    """F201."""
    run.configure([], {**SHORT_RUN, "optimizer.learning_rate": 0.02})
    output = run.directory / "train"
    expected = list_losses(train_commits(run))
    train_commits(run, "train", 10, {**NEW_RATE, **create_data_setting(run, "fork.bin", seed=3)})
    train_commits(run, "train", 14, {"optimizer.beta1": 0.5})
    files = read_tree(output)
    result = run_fork(output, 5)
    check_refusal(result, "optimizer.learning_rate = 0.02 (now 0.01)", "optimizer.beta1",
                  "other data")
    partial_result = run_fork(output, 5, {**NEW_RATE, "optimizer.beta1": 0.5})
    check_refusal(partial_result, "other data")
    assert "optimizer.beta1 =" not in partial_result.stderr
    assert read_tree(output) == files
    run_printed_fork(result.stderr)
    assert list_losses(train_commits(run)) == expected


def test_a_live_rollback_needs_a_value_too_and_a_retry_does_not_fork_twice(run):
    group = WorkerGroup(run, {**ENDLESS_RUN, **FIXED_STAGES, **ALL_SNAPSHOTS})
    group.start("a", 0)
    group.start("b", 1)
    group.wait_for_step("a", 6)
    step = group.fork("a", NEW_RATE)
    group.wait_for_step("a", step + 2, run_count=2)
    assert group.fork("b", NEW_RATE) == step
    check_refusal(group.query("fork", "a", "--fork-at=5"), "optimizer.learning_rate")
    rollback = ["--fork-at=5", "--set=optimizer.learning_rate=0.005"]
    check_success(group.query("fork", "a", *rollback))
    group.wait_for_step("a", 8, run_count=3)
    check_refusal(group.query("fork", "a", *rollback), "has taken effect", "--force")
    assert [len(read_history(group.get_directory(name))) for name in "ab"] == [3, 3]


@pytest.mark.parametrize("fork_step", [None, 10])
def test_a_repeated_fork_changes_nothing_without_force(run, fork_step):
    run.configure([], SHORT_RUN)
    output = run.directory / "train"
    train_commits(run)
    settings = {**NEW_RATE, "training.steps": 18}
    fork_directory(output, fork_step, settings)
    assert "no fork was made" in fork_directory(output, fork_step, settings).stdout
    expected = train_commits(run)
    files = read_tree(output)
    assert run_fork(output, fork_step, settings).returncode == (1 if fork_step else 0)
    assert read_tree(output) == files and len(read_history(output)) == 2
    for _ in range(2 if fork_step else 1):
        fork_directory(output, fork_step, settings, ["--force"])
    assert train_commits(run) == expected and len(read_history(output)) == 3


def test_forks_at_the_last_commit_accumulate_without_a_start(run):
    run.configure([], SHORT_RUN)
    train_commits(run)
    shutil.copytree(run.directory / "train", run.directory / "expected")
    for settings in [{"training.steps": 18}, NEW_RATE]:
        fork_directory(run.directory / "train", settings=settings)
    assert train_commits(run) == train_commits(run, "expected", 15,
                                               {"training.steps": 18, **NEW_RATE})


def test_a_grown_source_survives_a_second_fork_and_can_be_rolled_back(run, monkeypatch):
    monkeypatch.chdir(run.directory)
    create_data_setting(run, "part0.bin", seed=3)
    data = {"data.train": ["part*.bin"]}
    run.configure([], {**SHORT_RUN, **data})
    parent = train_commits(run)
    create_data_setting(run, "part1.bin", seed=4)
    fork_directory("train", 15, {**data, "training.steps": 20}, ["--output", "expected"])
    for settings in [{**data, "training.steps": 18}, {"training.steps": 20}]:
        fork_directory("train", settings=settings)
    assert train_commits(run) == train_commits(run, "expected")
    fork_directory("train", 5, arguments=["--output", "earlier"])
    run_printed_fork(run_fork("train", 5).stderr)
    for name in ["earlier", "train"]:
        assert list_losses(train_commits(run, name)) == list_losses(parent)


@pytest.mark.parametrize("name, other_name", [("train", "validation"), ("validation", "train")])
def test_a_fork_does_not_take_added_files_of_a_setting_that_it_omits(run, monkeypatch, name,
                                                                     other_name):
    monkeypatch.chdir(run.directory)
    data = {"data.train": ["train*.bin"], "data.validation": ["val*.bin"]}
    run.configure([], {**SHORT_RUN, **data})
    train_commits(run)
    paths = {"train": "train2.bin", "validation": "val2.bin"}
    create_data_setting(run, paths[name], seed=3)
    fork_directory("train", settings={f"data.{name}": data[f"data.{name}"]},
                   arguments=["--dry-run"])
    create_data_setting(run, paths[other_name], seed=4)
    fork_directory("train", settings={f"data.{name}": data[f"data.{name}"]})
    output = check_success(train(run)).stderr
    assert output.count("ignoring") == 1 and paths[other_name] in output
    fork_directory("train", settings=data)


@pytest.mark.parametrize("patterns", [["train*.bin"], ["train.bin", "train2.bin"]], ids=str)
@pytest.mark.parametrize("is_address", [False, True])
def test_a_fork_finds_the_files_of_a_run_without_a_list(run, monkeypatch, patterns, is_address):
    """As in a run of release 0.3.1. The fork must not read the first file from its start."""
    monkeypatch.chdir(run.directory)
    group = FixedAddressGroup(run, SHORT_RUN, names="a")
    train_commits(run, "expected")
    if is_address:
        group.start("a", None)
        assert group.wait_for_exit() == [0]
    else:
        train_commits(run)
    output = group.get_directory("a") if is_address else run.directory / "train"
    shutil.rmtree(output / "inputs")
    create_data_setting(run, "train2.bin", seed=3)
    settings = {"training.steps": 20, "data.train": patterns}
    if is_address:
        group.fork_paused({"a": None}, settings, run.config_path)
    else:
        fork_directory(output, settings=settings)
    fork_directory("expected", settings=settings)
    assert read_history(output)[1]["run_id"] == read_history("expected")[1]["run_id"]


def test_a_data_fork_keeps_validation_turned_off(run):
    run.configure([], {**SHORT_RUN, "training.validation_microbatches": 0})
    train_commits(run)
    commits = train_commits(run, "train", 10, create_data_setting(run, "fork.bin", seed=3))
    assert "validation_loss" not in commits[-1]


def test_a_running_launch_returns_to_the_data_of_its_parent(run):
    run.configure(create_workers([1]),
                  {**ENDLESS_RUN, **ALL_SNAPSHOTS, "model.layers_per_stage": [1]})
    launcher = run.start_launch()
    run.wait_for_step(10, launcher)
    expected = list_losses(read_commits(run.output_directory))[:10]
    fork_directory(run.output_directory, 10, create_data_setting(run, "fork.bin", seed=3))
    run_printed_fork(run_fork(run.output_directory, 5).stderr)
    wait_until(lambda: len(read_history(run.output_directory)) == 3, "the launcher follows",
               [launcher])
    check_success(run_farpipe("stop", run.output_directory))
    assert launcher.wait(TIMEOUT_SECONDS) == 0
    launcher = run.start_launch("--set", f"data.train={run.directory / 'fork.bin'}")
    run.wait_for_step(len(run.read_commits()) + 5, launcher)
    assert list_losses(read_commits(run.output_directory))[:10] == expected


def test_run_selects_among_the_commits_of_one_step(run):
    run.configure([], SHORT_RUN)
    output = run.directory / "train"
    lineages = [train_commits(run)]
    for rate, step_count in [(0.01, 15), (0.005, 8)]:
        check_success(run_farpipe("pin", output, "--step", 10))
        lineages.append(train_commits(run, "train", 5, {"optimizer.learning_rate": rate,
                                                        "training.steps": step_count}))
    settings = {"optimizer.learning_rate": 0.001, "training.steps": 12}
    check_refusal(run_fork(output, 10, settings), "--run")
    check_refusal(run_fork(output, 10, settings, ["--run=7"]), "--run")
    for run_index, selector in [(0, read_history(output)[0]["run_id"]), (1, 1)]:
        fork_directory(output, 10, settings, ["--run", selector])
        assert train_commits(run)[:10] == lineages[run_index][:10]


@pytest.mark.sanitized
def test_a_crash_before_any_record_leaves_one_history(run):
    run.configure(create_workers([2, 1]), {**SHORT_RUN, "model.layers_per_stage": [1, 1]})
    assert run.launch() == 0
    parent = train_commits(run)
    fork = train_commits(run, "train", 10, NEW_RATE)
    output = run.output_directory
    backup_directory = shutil.copytree(output, run.directory / "backup")
    faults = DiskFaults(run.directory)
    for name in ["workers/s0a", "workers/s0b", "workers/s1a", "launch"]:
        shutil.rmtree(output)
        shutil.copytree(backup_directory, output)
        faults.set_rules(f"rename {name}/runs/1- kill 0")
        with faults.patch_environment():
            assert run_fork(output, 10, NEW_RATE).returncode == -signal.SIGKILL
        assert run.launch() == 0
        is_forked = name != "workers/s0a"
        assert read_commits(output) == (fork if is_forked else parent)
        assert {len(read_history(path)) for path in [output, *output.glob("workers/*")]} == {
            1 + is_forked}
        check_success(run_farpipe("verify", output))


@pytest.mark.parametrize("command", ["train", "launch"])
def test_a_start_does_not_continue_a_run_that_is_forked_meanwhile(run, command):
    run.configure(create_workers([1, 1, 1]), SHORT_RUN)
    output = run.output_directory
    arguments = [command, run.config_path, "--output", output, "--threads", 1]
    check_success(run_farpipe(*arguments))
    # Between selecting its run and locking the directory, `train` checks the free space, and
    # `launch` reads its fault schedule.
    faults = DiskFaults(run.directory)
    faults.set_rules("space launch/state block 1")
    pipe_path = run.directory / "faults.pipe"
    os.mkfifo(pipe_path)
    pipe_descriptor = os.open(pipe_path, os.O_RDWR)
    options = ["--faults", pipe_path] if command == "launch" else []
    process = run.start_process([*arguments, *options], run.log_path, faults.environment)
    wait_until(lambda: faults.has_blocked(1) or pipe_path in list_open_paths(process.pid),
               "the start has selected its run", [process])
    fork_directory(output, 10, NEW_RATE)
    files = read_tree(output)
    faults.set_rules()
    os.close(pipe_descriptor)
    assert process.wait(TIMEOUT_SECONDS) == 1
    assert "was forked during this start" in run.log_path.read_text()
    assert read_tree(output) == files


@pytest.mark.parametrize("command", ["train", "launch", "worker"])
def test_a_log_that_a_backup_has_shortened_does_not_choose_the_step(run, command):
    settings = {**ENDLESS_RUN, "model.layers_per_stage": [1], "checkpoint.snapshot_every": 100000}
    group = FixedAddressGroup(run, settings, names="a")
    run.configure(create_workers([1]), settings)
    output = group.get_directory("a") if command == "worker" else run.output_directory
    for is_backup in [True, False]:
        step = len(read_commits(output)) + 10
        if command == "worker":
            group.start("a", 0)
            group.wait_for_step("a", step)
            group.kill("a")
        else:
            process = run.start_process([command, run.config_path, "--output", output,
                                         "--threads", 1], run.log_path)
            run.wait_for_step(step, process)
            os.killpg(process.pid, signal.SIGKILL)
            process.wait()
        if is_backup:
            shutil.copytree(output, run.directory / "backup")
    if command != "worker":  # The uncommitted steps of a crash prevent no fork.
        fork_directory(output, settings=NEW_RATE, arguments=["--dry-run"])
    last_step = len(read_commits(output))
    for path in [*output.glob("**/runs/*/commits/*"), *output.glob("**/runs/*/commit_copies/*")]:
        path.unlink()
    shutil.copytree(run.directory / "backup", output, dirs_exist_ok=True)
    target = [output]
    if command == "worker":
        group.start_paused({"a": 0})
        target = [group.get_address("a"), *group.secret_option]
    result = run_farpipe("fork", *target, "--set=optimizer.learning_rate=0.01")
    check_refusal(result, "but the run has checkpoints of step")
    assert len(read_history(output)) == 1
    check_refusal(run_fork(output, arguments=["--output", run.directory / "copy"]),
                  "but the run has checkpoints of step")
    log_step, stored_step = map(int, re.findall(r"step (\d+)", result.stderr))
    assert stored_step >= last_step
    result = check_success(run_farpipe("fork", *target, "--fork-at", log_step))
    assert re.search(rf"--run 0 --step .*\b{stored_step}\b", result.stdout)


def test_a_running_train_is_not_forked(run):
    run.configure([], ENDLESS_RUN)
    output = run.directory / "train"
    process = run.start_process(["train", run.config_path, "--output", output, "--threads", 1],
                                run.log_path)
    wait_until(lambda: read_commits(output), "step 1 is committed", [process])
    check_refusal(run_fork(output, settings=NEW_RATE), "A running `train` cannot be forked")
    process.kill()
    process.wait(TIMEOUT_SECONDS)
    check_refusal(run_fork(output / "state", settings=NEW_RATE), f"fork {output}")
    assert len(read_history(output)) == len(read_history(output / "state")) == 1
    fork_directory(output, settings=NEW_RATE)


def test_the_state_directory_of_a_stopped_worker_is_not_forked_alone(run):
    group = WorkerGroup(run, {"training.steps": 3})
    group.start("a", None)
    assert group.wait_for_exit() == [0]
    files = read_tree(run.output_directory)
    for target in [group.get_directory("a"), run.output_directory]:
        check_refusal(run_fork(target, settings=NEW_RATE, arguments=group.secret_option),
                      "--paused")
    assert read_tree(run.output_directory) == files


@pytest.mark.parametrize("source_command, command", [("train", "launch"), ("launch", "train")])
def test_output_makes_an_independent_run(run, source_command, command):
    def start_run(name, directory):
        return run_farpipe(name, run.config_path, "--output", directory, "--threads", 1,
                           *(["--no-pin"] if name == "launch" else []))

    run.configure(create_workers([2, 1, 1]), SHORT_RUN)
    source, output = run.directory / "source", run.directory / "copy"
    check_success(start_run(source_command, source))
    for fork_step, settings in [(5, {"optimizer.beta1": 0.8}), (14, {"optimizer.beta2": 0.9})]:
        fork_directory(source, fork_step, settings)
        check_success(start_run(source_command, source))
    files = read_tree(source)
    fork_directory(source, 10, NEW_RATE, ["--output", output, "--dry-run"])
    assert not output.exists()
    for _ in range(2):
        fork_directory(source, 10, NEW_RATE, ["--output", output])
    check_refusal(run_fork(source, 5, NEW_RATE, ["--output", output]), "is not empty")
    check_refusal(run_fork(source, 5, NEW_RATE, ["--output", source / "inner"]), "inside")
    assert read_tree(source) == files
    assert evaluate(output, "--data", run.directory / "val.bin")["step"] == 10
    shutil.rmtree(source)

    check_success(start_run(command, output))
    train_commits(run)
    train_commits(run, "train", 5, {"optimizer.beta1": 0.8})
    assert read_commits(output) == train_commits(run, "train", 10, NEW_RATE)
    check_success(run_farpipe("verify", output))
    check_refusal(start_run(source_command, output), f"holds a run of `farpipe {command}`")


@pytest.mark.parametrize("name", ["launch", "train", "train-switching"])
def test_a_directory_of_release_031_is_copied_unchanged_and_forked(tmp_path, name):
    """Step 25 of its original run is abandoned and pinned."""
    expected = extract_layout(name, tmp_path)[0]
    source = next(path.parent for path in tmp_path.glob("*/forks*.json"))
    files = read_tree(source)
    arguments = ["--run=0", "--set=training.steps=30", "--set=training.seed=1"]
    fork_directory(source, 25, arguments=[*arguments, "--output", tmp_path / "copy"])
    assert read_tree(source) == files
    check_success(run_farpipe("verify", tmp_path / "copy"))
    fork_directory(source, 25, arguments=arguments)
    for command, directory in [("train", tmp_path / "copy"), (name.partition("-")[0], source)]:
        check_success(run_farpipe(command, tmp_path / "config.toml", "--output", directory,
                                  "--threads", 1, *(["--no-pin"] if command == "launch" else [])))
    commits = read_commits(source)
    assert commits == read_commits(tmp_path / "copy")
    assert commits[:25] == expected[:25] and list_losses(commits) == list_losses(expected)


def test_output_is_complete_or_absent_after_a_crash(run):
    run.configure([], SHORT_RUN)
    train_commits(run)
    source, output = run.directory / "train", run.directory / "copy"
    faults = DiskFaults(run.directory)
    for rule in ["rename stage1 kill 0", "rename copy/runs kill 0"]:
        faults.set_rules(rule)
        with faults.patch_environment():
            result = run_fork(source, 10, NEW_RATE, ["--output", output])
        assert result.returncode == -signal.SIGKILL
        assert len(list_checkpoint_paths(output)) == (0 if "stage" in rule else 3)
        if "stage" in rule:
            check_refusal(train(run, "copy"), "repeat `farpipe fork`")
    assert train_commits(run, "copy") == train_commits(run, "train", 10, NEW_RATE)
