"""Stored int8 runs of release 0.2.0 continue as forks, and runaway attention scores are reported.

released_runs.write_archive wrote the archives in fixtures/int8/, with no further settings.
"""

import json
import tarfile

import pytest
from fork_helpers import fork_directory, read_commits, read_runs, run_printed_fork, train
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
def test_a_start_prints_the_fork_that_continues_with_the_current_arithmetic(tmp_path, command):
    output = extract_run(command, tmp_path)
    last_step = len(read_commits(output))
    check_success(run_farpipe("evaluate", output, "--data", tmp_path / "val.bin"))
    files = read_tree(output)
    refusal = resume_run(command, output)
    assert refusal.returncode == 1 and read_tree(output) == files
    run_printed_fork(refusal.stderr)
    assert CURRENT_VERSION in check_success(resume_run(command, output)).stdout
    check_success(resume_run(command, output))
    check_continued(output, tmp_path, last_step)
    check_success(run_farpipe("verify", output))


def test_a_fork_by_the_user_takes_the_current_arithmetic(tmp_path):
    output = extract_run("train", tmp_path)
    step = len(read_commits(output))
    fork_directory(output, step, arguments=[tmp_path / "config.toml"])
    check_success(resume_run("train", output))
    check_continued(output, tmp_path, step)


@pytest.mark.parametrize("setting", ["training.seed=5", 'data.train=["{}/other.bin"]'])
def test_the_command_of_another_run_changes_nothing(tmp_path, setting):
    output = extract_run("train", tmp_path)
    write_shard(tmp_path / "other.bin", generate_tokens(10000, seed=3))
    files = read_tree(output)
    result = resume_run("train", output, "--set", setting.format(tmp_path))
    assert "belongs to another run" in result.stderr
    assert read_tree(output) == files


def test_a_new_run_cannot_select_the_retired_arithmetic(run):
    run.configure([], {"training.int8_version": 1})
    result = train(run)
    assert "training.int8_version must be 2" in result.stderr


@pytest.mark.parametrize("learning_rate, is_runaway", [(0.02, False), (2, True)])
def test_runaway_attention_scores_raise_a_warning(run, learning_rate, is_runaway):
    run.configure([], {"optimizer.learning_rate": learning_rate, "optimizer.weight_decay": 0})
    result = check_success(train(run))
    assert ("the attention scores of stage" in result.stderr) == is_runaway
