"""A backup that is updated across a rollback, and pins that are made on two workers."""

import re
import shutil

from fork_helpers import ALL_SNAPSHOTS, evaluate, list_pins, read_commits, train, train_commits
from launched_run import ENDLESS_RUN, check_success, run_farpipe, wait_until
from test_mirroring import machines  # noqa: F401


def test_backup_updated_after_a_rollback_does_not_yield_the_abandoned_line(run):
    # The rolled-back directory has no file that replaces the log's second segment, from step 257.
    run.configure([], {"model.layers_per_stage": [1], "training.steps": 260,
                       "training.microbatches": 1, "training.validate_every": 1000})
    directory = run.directory / "train"
    check_success(train(run))
    backup_directory = shutil.copytree(directory, run.directory / "backup")
    check_success(train(run, fork_step=5, settings={"training.steps": 10}))
    shutil.copytree(directory, backup_directory, dirs_exist_ok=True)
    restored_directory = shutil.copytree(backup_directory, run.directory / "restored")
    expected_digest = evaluate(directory)["digest"]

    assert evaluate(restored_directory)["digest"] == expected_digest
    assert train_commits(run, "restored") == read_commits(directory)


def test_pin_is_not_confirmed_by_the_replication_of_another_pin(run, machines):  # noqa: F811
    names = ["a0", "a0x", "b1", "b1x"]
    directories = {name: run.get_worker_directory(name) for name in names}
    machines.configure({**ENDLESS_RUN, **ALL_SNAPSHOTS})
    machines.start_workers(*names)
    for name in names:
        machines.wait_for_step(name, 10)
    machines.retire_worker("a0")
    step = max(step for step in map(int, re.findall(r"step (\d+)", list_pins(directories["a0"])))
               if step % 5)
    wait_until(lambda: not any(machines.list_checkpoints(name, step) for name in names[1:])
               and len(read_commits(directories["b1"])) > step, f"the others delete step {step}")
    check_success(run_farpipe("pin", directories["b1"], "--step", 5))

    # Worker a0 receives the first pin, and has not yet created its file when `pin` counts them.
    machines.faults.set_rules("create a0/pins/5- delay 5000")
    machines.start_workers("a0")
    wait_until((directories["a0"] / "pins").exists, "a0 starts to store the pin of step 5")
    result = run_farpipe("pin", directories["a0"], "--step", step)

    listing = list_pins(*directories.values())
    assert result.stderr or f"step {step}: stages 0 1, pinned" in listing, result.stdout


def test_backup_of_an_abandoned_fork_yields_the_rollback(run):
    run.configure([], {"model.layers_per_stage": [1], "training.steps": 5,
                       "training.microbatches": 1, "training.validate_every": 1000})
    directory = run.directory / "train"
    check_success(train(run))
    check_success(train(run, fork_step=5, settings={"training.steps": 260}))
    backup_directory = shutil.copytree(directory, run.directory / "backup")
    check_success(train(run, fork_step=5, settings={"training.steps": 10}))
    shutil.copytree(directory, backup_directory, dirs_exist_ok=True)

    assert evaluate(backup_directory) == evaluate(directory)
    assert train_commits(run, "backup") == read_commits(directory)


def test_pin_refuses_a_partly_deleted_step_of_a_stopped_train(run):
    run.configure([], {"model.layers_per_stage": [1, 1], "training.steps": 4,
                       "checkpoint.keep_last": 3})
    directory = run.directory / "train"
    check_success(train(run))
    [path] = directory.glob("state/runs/*/checkpoints/step000000003-stage0-*.checkpoint")
    path.unlink()

    result = run_farpipe("pin", directory, "--step", 3)
    assert result.returncode != 0 and "cannot pin step 3" in result.stderr
    assert "pinned" not in list_pins(directory)
    assert "step 2: stages 0 1, pinned" in check_success(
        run_farpipe("pin", directory, "--step", 2)).stdout
