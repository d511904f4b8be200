"""A backup that is updated across a long rollback, and data options beside --fork-at."""

import re
import shutil

from fork_helpers import evaluate, read_runs, train
from launched_run import check_success, run_farpipe, wait_until
from test_fork_options import create_data_options, create_stopped_group, read_log
from test_ignored_options_and_late_advice import is_fork_ignored, start_workers, stop_workers


def test_backup_with_two_abandoned_segments_does_not_yield_the_abandoned_line(run):
    # The rolled-back directory replaces neither of the log's segments from steps 257 and 513.
    run.configure([], {"model.layers_per_stage": [1], "training.steps": 513,
                       "training.microbatches": 1, "training.validate_every": 1000,
                       "checkpoint.snapshot_every": 100})
    directory = run.directory / "train"
    check_success(train(run))
    backup_directory = shutil.copytree(directory, run.directory / "backup")
    check_success(train(run, fork_step=200, settings={"training.steps": 205}))
    shutil.copytree(directory, backup_directory, dirs_exist_ok=True)
    expected_digest = evaluate(directory)["digest"]

    result = run_farpipe("evaluate", backup_directory)
    assert "mixes two runs" in result.stderr or expected_digest in result.stdout, result.stdout


def test_data_path_in_the_file_does_not_repeat_an_earlier_fork(run):
    group = create_stopped_group(run)
    *options, data_option = create_data_options(run, 3)
    options.append("--set=optimizer.learning_rate=0.01")
    start_workers(group, *options, data_option)
    group.wait_for_step("a", 25, run_count=2)
    stop_workers(group)
    # Worker c makes the second fork, and worker a follows it with the first fork's options.
    later_options = ["--fork-at", 20, "--set=training.steps=2000000", data_option]
    shutil.copytree(group.get_directory("a"), group.get_directory("c"))
    group.start("b", 1, *later_options)
    group.start("c", 0, *later_options)
    group.wait_for_step("c", 25, run_count=3)
    group.start("a", 0, *options, data_option)
    group.wait_for_step("a", 40, run_count=3)
    group.kill("a")

    path = shutil.copy(run.directory / "train3.bin", run.directory / "moved.bin")
    text, match_count = re.subn(r"(?m)^((data\.)?train) = .*$", rf'\1 = "{path}"',
                                run.config_path.read_text())
    assert match_count == 1
    run.config_path.write_text(text)
    (run.directory / "a.log").write_text("")
    group.start("a", 0, *options)
    wait_until(lambda: "Joined run" in read_log(run, "a")
               or group.processes["a"].poll() is not None, "a joins or exits")
    fork_steps = [record["fork_step"] for record in read_runs(group.get_directory("a"))[1:]]
    assert fork_steps == [10, 20], "worker a has rolled the running cluster back"


def test_rollback_with_a_local_validation_path_is_not_ignored(run):
    group = create_stopped_group(run)
    path = shutil.copy(next(run.directory.glob("val*.bin")), run.directory / "local.bin")
    path_option = f"--set=data.validation={path}"
    start_workers(group, path_option, *create_data_options(run, 3))
    group.wait_for_step("a", 25, run_count=2)
    stop_workers(group)
    start_workers(group, path_option, "--fork-at", 20, "--set=optimizer.learning_rate=0.03")
    group.wait_for_step("a", 25, run_count=3)
    stop_workers(group)
    is_ignored = is_fork_ignored(run, group, [path_option, "--fork-at", 10])
    assert not is_ignored, "the workers have resumed the fork at step 20"
