"""--fork-at after a data fork whose data a later command or configuration file inherits."""

import re
import shutil

from fork_helpers import read_runs
from known_bugs import expect_failure
from launched_run import wait_until
from test_fork_options import create_data_options, create_stopped_group, read_log
from test_ignored_options_and_late_advice import is_fork_ignored, start_workers, stop_workers


def run_fork(group, options, step, run_count):
    start_workers(group, *options)
    group.wait_for_step("a", step, run_count)
    stop_workers(group)


def test_rollback_with_the_fork_data_in_the_file_is_not_ignored(run):
    group = create_stopped_group(run)
    run_fork(group, create_data_options(run, 3), step=25, run_count=2)
    text, match_count = re.subn(r"(?m)^((data\.)?train) = .*$",
                                rf'\1 = "{run.directory / "train3.bin"}"',
                                run.config_path.read_text())
    assert match_count == 1
    run.config_path.write_text(text)
    run_fork(group, ["--fork-at", 20, "--set=optimizer.learning_rate=0.03"], step=25, run_count=3)
    is_ignored = is_fork_ignored(run, group, ["--fork-at", 10])
    with expect_failure("F126", is_deterministic=False):
        assert not is_ignored, "the workers have resumed the fork at step 20"


def test_moved_validation_data_does_not_repeat_a_fork_with_inherited_data(run):
    group = create_stopped_group(run)
    path = shutil.copy(next(run.directory.glob("val*.bin")), run.directory / "local.bin")
    path_option = f"--set=data.validation={path}"
    run_fork(group, [path_option, *create_data_options(run, 3)], step=25, run_count=2)
    # The second fork inherits data.train from the first.
    options = ["--fork-at", 20, "--set=optimizer.learning_rate=0.01"]
    run_fork(group, [path_option, *options], step=35, run_count=3)
    # Worker c makes the third fork, and worker a follows it with the second fork's options.
    later_options = [path_option, "--fork-at", 30, "--set=training.steps=2000000"]
    shutil.copytree(group.get_directory("a"), group.get_directory("c"))
    group.start("b", 1, *later_options)
    group.start("c", 0, *later_options)
    group.wait_for_step("c", 35, run_count=4)
    group.start("a", 0, path_option, *options)
    group.wait_for_step("a", 50, run_count=4)
    group.kill("a")

    moved_path = shutil.copy(path, run.directory / "moved.bin")
    (run.directory / "a.log").write_text("")
    group.start("a", 0, f"--set=data.validation={moved_path}", *options)
    wait_until(lambda: "Joined run" in read_log(run, "a")
               or group.processes["a"].poll() is not None, "a joins or exits")
    fork_steps = [record["fork_step"] for record in read_runs(group.get_directory("a"))[1:]]
    assert fork_steps == [10, 20, 30], "worker a has forked at step 20 again"
