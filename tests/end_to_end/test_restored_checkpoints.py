"""Which checkpoints of earlier runs a fork returns to its line."""

import shutil
import signal

import pytest
from fork_helpers import ALL_SNAPSHOTS, evaluate, fork_directory, list_pins, train, train_commits
from launched_run import check_success, run_farpipe

DAMAGED_PATTERN = "state/runs/*/checkpoints/step000000005-stage0-*"


def roll_back(run, final_step, learning_rate):
    train_commits(run, "train", 5,
                  {"training.steps": final_step, "optimizer.learning_rate": learning_rate})


@pytest.mark.parametrize("rule", ["rename state/record.json", "rename train/record.json",
                                  "rename train/commits.jsonl", "rename state/commits/"])
def test_an_interrupted_undo_of_a_rollback_keeps_the_pins(run, faults, rule):
    run.configure([], {**ALL_SNAPSHOTS, "training.steps": 13})
    output = run.directory / "train"
    train_commits(run)
    check_success(run_farpipe("pin", output, "--step", 12))
    commits = train_commits(run, "train", 13, {"training.steps": 20})
    check_success(run_farpipe("pin", output, "--step", 20))
    roll_back(run, 7, 0.001)
    faults.set_rules(f"{rule} kill 0")
    settings = {"training.steps": 22, "optimizer.learning_rate": 0.002}
    assert train(run, "train", 20, settings).returncode == -signal.SIGKILL
    faults.set_rules()
    assert "replaying" not in check_success(train(run, "train", 20, settings)).stdout
    assert "step 12: stages 0 1 2, pinned" in list_pins(output)
    assert evaluate(output, "--step", 12)["digest"] == commits[11]["digest"]
    assert "rollback" not in list_pins(output)


def test_a_fork_prefers_a_pinned_step_to_that_of_a_later_abandoned_run(run):
    run.configure([], {**ALL_SNAPSHOTS, "training.steps": 18})
    output = run.directory / "train"
    commits = train_commits(run)
    check_success(run_farpipe("pin", output, "--step", "10,15"))
    roll_back(run, 18, 0.001)
    # A start of this rollback would delete the steps of run 1.
    fork_directory(output, 5, {"training.steps": 8, "optimizer.learning_rate": 0.002})
    assert all(any(output.glob(f"state/runs/1-*/checkpoints/step{step:09}-*")) for step in [10, 15])
    for path in output.glob("state/runs/0-*/checkpoints/step000000010-stage0-*"):
        path.unlink()
    settings = {"training.steps": 16, "optimizer.learning_rate": 0.003}
    result = train(run, "train", 10, settings)
    assert result.returncode == 1 and "cannot fork at step 10" in result.stderr, result.stderr
    assert train_commits(run, "train", 15, settings)[:15] == commits[:15]


def quarantine_inherited_checkpoint(run):
    """Returns the output directory, and the path that the checkpoint had."""
    run.configure([], {**ALL_SNAPSHOTS, "training.steps": 8})
    output = run.directory / "train"
    train_commits(run)
    train_commits(run, "train", 8, {"training.steps": 10})
    [path] = output.glob(DAMAGED_PATTERN)
    content = path.read_bytes()
    path.write_bytes(content[:-1] + bytes([content[-1] ^ 1]))
    train_commits(run)
    assert not path.exists()
    return output, path


def test_a_quarantined_checkpoint_does_not_displace_an_intact_copy(run):
    output, path = quarantine_inherited_checkpoint(run)
    train_commits(run, "reference")
    shutil.copy(*(run.directory / "reference").glob(DAMAGED_PATTERN), path)
    train_commits(run, "train", 10, {"training.steps": 12})
    train_commits(run, "train", 12, {"training.steps": 14})
    assert path.exists()
    check_success(run_farpipe("verify", output))


def test_a_second_link_to_a_quarantined_checkpoint_is_quarantined(run):
    output, path = quarantine_inherited_checkpoint(run)
    path.hardlink_to(output / "state/lost" / path.name)
    train_commits(run)
    assert not path.exists()
    check_success(run_farpipe("verify", output))
