"""Stored int8 runs of release 0.2.0 continue as forks, and runaway attention scores are reported.

released_runs.write_archive wrote the archives in fixtures/int8/, with no further settings.
"""

import json
import re
import shlex
import shutil
import tarfile

import pytest
from fork_helpers import WorkerGroup, read_commits, read_runs, train
from launched_run import check_success, generate_tokens, read_tree, run_farpipe, write_shard
from released_runs import FIXTURE_DIRECTORY, SMALL_MODEL

STEP_COUNT = SMALL_MODEL["training.steps"]
CURRENT_VERSION = "training.int8_version = 2"


def extract_run(command, directory):
    with tarfile.open(FIXTURE_DIRECTORY / "int8" / f"{command}-0.2.0.tar.xz") as archive:
        archive.extractall(directory)
    return directory / "output"


def resume_run(command, output, *arguments):
    return run_farpipe(command, output.parent / "config.toml", "--output", output, "--threads", 1,
                       *(["--no-pin"] if command == "launch" else []), *arguments)


def check_continued(directory, released_directory, last_step):
    """Checks that one fork keeps the commits up to at least `last_step`, and computes the rest."""
    parent, fork = read_runs(directory)
    assert [line for line in fork["definition"]
            if line not in parent["definition"] and "." in line.split("=")[0]] == [CURRENT_VERSION]
    step = fork["fork_step"]
    assert step >= last_step
    commits = read_commits(directory)
    released = json.loads((released_directory / "expected_commits.json").read_text())
    assert len(commits) == STEP_COUNT
    assert commits[:step] == released[:step]
    assert commits[step]["digest"] != released[step]["digest"]
    assert commits[-1]["loss"] == pytest.approx(released[-1]["loss"], rel=0.1)


@pytest.mark.parametrize("command", ["train", "launch"])
def test_the_same_command_continues_with_the_current_arithmetic(tmp_path, command):
    output = extract_run(command, tmp_path)
    last_step = len(read_commits(output))
    check_success(run_farpipe("evaluate", output, "--data", tmp_path / "val.bin"))
    assert CURRENT_VERSION in check_success(resume_run(command, output)).stdout
    check_success(resume_run(command, output))
    check_continued(output, tmp_path, last_step)
    check_success(run_farpipe("verify", output))


def test_a_fork_by_the_user_takes_the_current_arithmetic(tmp_path):
    output = extract_run("train", tmp_path)
    step = len(read_commits(output))
    check_success(resume_run("train", output, "--fork-at", step))
    check_continued(output, tmp_path, step)


@pytest.mark.parametrize("setting", ["training.seed=5", 'data.train=["{}/other.bin"]'])
def test_the_command_of_another_run_changes_nothing(tmp_path, setting):
    output = extract_run("train", tmp_path)
    write_shard(tmp_path / "other.bin", generate_tokens(10000, seed=3))
    files = read_tree(output)
    result = resume_run("train", output, "--set", setting.format(tmp_path))
    assert "belongs to another run" in result.stderr
    assert read_tree(output) == files


def test_workers_refuse_and_print_the_fork_command(run):
    group = WorkerGroup(run, {})
    shutil.copytree(extract_run("launch", run.directory), run.output_directory)
    last_step = len(read_commits(run.output_directory))
    result = run_farpipe("worker", run.config_path, "--name", "s0a", "--stage", 0, "--site", "east",
                         "--state-dir", group.get_directory("s0a"), "--listen", "127.0.0.1:0",
                         *group.secret_option)
    assert result.returncode == 1
    options = shlex.split(re.search(r"added options:\n(.*)", result.stderr)[1])[-4:]
    group.start("s0a", 0, *options)
    group.start("s1a", 1, *options)
    group.start("s0b", 0)  # It follows a peer that has the fork.
    group.wait_for_step("s0b", 0, run_count=2)
    assert group.wait_for_exit() == [0, 0, 0]
    check_continued(group.get_directory("s1a"), run.directory, last_step - 1)


def test_a_new_run_cannot_select_the_retired_arithmetic(run):
    run.configure([], {"training.int8_version": 1})
    result = train(run)
    assert "training.int8_version must be 2" in result.stderr


@pytest.mark.parametrize("learning_rate, is_runaway", [(0.02, False), (2, True)])
def test_runaway_attention_scores_raise_a_warning(run, learning_rate, is_runaway):
    run.configure([], {"optimizer.learning_rate": learning_rate, "optimizer.weight_decay": 0})
    result = check_success(train(run))
    assert ("the attention scores of stage" in result.stderr) == is_runaway
