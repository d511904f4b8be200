"""Neither an older backup nor a damaged record hides a commit whose checkpoints are intact."""

import json
import shutil
import signal

import pytest
from fork_helpers import list_pins, read_commits, train, train_commits
from launched_run import TIMEOUT_SECONDS, check_success, read_json_lines, run_farpipe, wait_until
from test_damaged_files import SMALLEST_MODEL, damage_record

FINAL_STEP = 300  # In the second segment of the log.
SETTINGS = {**SMALLEST_MODEL, "training.steps": FINAL_STEP, "checkpoint.snapshot_every": 10}


@pytest.mark.parametrize("backup_step", [20, 270])
def test_later_steps_survive_an_older_backup(run, faults, backup_step):
    run.configure([], SETTINGS)
    directory, backup = run.directory / "train", run.directory / "backup"
    faults.set_rules(f"write step{backup_step + 1:09}- block 1")
    process = run.start_process(["train", run.config_path, "--output", directory],
                                run.directory / "train.log", faults.environment)
    wait_until(lambda: len(read_json_lines(directory / "commits.jsonl")) == backup_step,
               "the run reaches the step of the backup")
    process.send_signal(signal.SIGKILL)
    process.wait(TIMEOUT_SECONDS)
    faults.set_rules()
    shutil.copytree(directory, backup)
    commits = train_commits(run)

    def restore_backup():
        shutil.copytree(backup, directory, dirs_exist_ok=True)

    restore_backup()
    assert f"resuming after step {FINAL_STEP} " in check_success(train(run)).stdout
    assert read_commits(directory) == commits
    check_success(run_farpipe("verify", directory))

    list_pins(directory, "--step", FINAL_STEP)
    check_success(train(run, fork_step=10, settings={"training.steps": 30}))
    restore_backup()
    check_success(run_farpipe("export", directory, "--run", 0, "--step", FINAL_STEP,
                              "--output", run.directory / "model"))


@pytest.mark.parametrize("step", [30, 40])
def test_readers_do_not_lose_a_step_with_a_damaged_record(run, step):
    run.configure([], {**SETTINGS, "training.steps": 40})
    directory = run.directory / "train"
    commits = train_commits(run)
    list_pins(directory, "--step", step)
    damage_record(directory / "state", step)

    def evaluate_digest(*arguments):
        result = check_success(run_farpipe("evaluate", directory, *arguments))
        return json.loads(result.stdout)["digest"]

    assert evaluate_digest() == commits[-1]["digest"]
    check_success(train(run, fork_step=10, settings={"training.steps": 20}))
    assert evaluate_digest("--run", 0, "--step", step) == commits[step - 1]["digest"]
