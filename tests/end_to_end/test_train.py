"""`farpipe train`: its output files, resuming, retention and refusals."""

import json
import shutil
import tomllib

import pytest

from launched_run import (ENDLESS_RUN, VOCAB_SIZE, check_success, generate_tokens, read_tree,
                          remove_times, run_farpipe, write_shard)


@pytest.fixture(autouse=True)
def configure_run(run):
    run.configure([], {"training.steps": 12})


def train(run, *overrides):
    return run_farpipe("train", run.config_path, "--output", run.output_directory, "--threads", 2,
                       *(f"--set={override}" for override in overrides))


def read_digests(run):
    return [(commit["step"], commit["digest"]) for commit in run.read_commits()]


def list_checkpoints(run):
    return sorted(run.output_directory.glob("state/runs/*/checkpoints/*"))


def test_reports_each_step_once_and_a_summary(run):
    output = check_success(train(run)).stdout
    commits = run.read_commits()
    assert [commit["step"] for commit in commits] == list(range(1, 13))
    assert [commit["step"] for commit in commits if "validation_loss" in commit] == [7, 12]
    assert all(word in output for word in ["step 12/12", "loss", "tokens/s", "ratio", "left"])
    summary = run.read_summary()
    assert summary["validation_loss"] == commits[-1]["validation_loss"] < commits[0]["loss"]
    assert 0 < summary["max_orthogonality_error"] < 1e-6
    config = tomllib.loads((run.output_directory / "resolved_config.toml").read_text())
    forward_count = 12 * 6 + 2 * config["training"]["validation_microbatches"]
    message_bytes = max(
        max((boundary["activation_bytes"] + boundary["validation_bytes"] + boundary["codec_bytes"])
            / forward_count, (boundary["gradient_bytes"] + boundary["feedback_bytes"]) / (12 * 6))
        for boundary in summary["boundaries"])
    assert summary["min_compression_ratio"] == pytest.approx(2 * 32 * 16 / message_bytes)
    assert len(list_checkpoints(run)) == 3 * len([5, 10, 11, 12])

    check_success(train(run))
    assert (run.read_commits(), run.read_summary()) == (commits, summary)


@pytest.mark.parametrize("update_delay", [0, 1])
def test_killed_run_resumes_with_the_digests_of_an_unbroken_one(run, update_delay):
    run.configure([], {**ENDLESS_RUN, "training.update_delay": update_delay})
    for step_count in [1, 8, 21, 70]:
        step = len(run.read_commits()) + step_count
        process = run.start_process(["train", run.config_path, "--output", run.output_directory],
                                    run.log_path)
        run.wait_for_step(step, process)
        run.kill_processes()
    commits = remove_times(run.read_commits())
    assert commits == run.compute_reference_commits(len(commits))


def test_torn_commit_line_is_repaired(run):
    check_success(train(run))
    expected = read_digests(run)
    path = run.output_directory / "commits.jsonl"
    path.write_bytes(path.read_bytes()[:-200] + bytes(50))
    check_success(train(run))
    assert read_digests(run) == expected


def test_damaged_checkpoints_are_regenerated_by_replay(run):
    check_success(train(run))
    files = read_tree(run.output_directory / "state")
    for path in list_checkpoints(run):
        if "10-" in path.name or "11-" in path.name or "12-" in path.name:
            path.write_bytes(path.read_bytes()[:-1])
    assert "replaying from step 6" in check_success(train(run)).stdout
    assert len(list(run.output_directory.glob("state/lost/*.checkpoint"))) == 9
    shutil.rmtree(run.output_directory / "state/lost")
    assert read_tree(run.output_directory / "state") == files


def test_non_finite_value_is_never_committed(run):
    result = train(run, "optimizer.learning_rate=1e9")
    assert result.returncode == 1
    assert all(word in result.stderr for word in ["stage", "microbatch", "non-finite"])
    assert len(run.read_commits()) < 12
    json.dumps(run.read_commits(), allow_nan=False)


def check_refusal(run, expected_text, *overrides):
    files = read_tree(run.directory)
    result = train(run, *overrides)
    assert result.returncode == 1
    assert expected_text in result.stderr
    assert read_tree(run.directory) == files


def test_bad_input_changes_nothing_on_disk(run):
    check_refusal(run, "training.step;", "training.step=3")
    check_refusal(run, "data.train", "data.train=[]")
    check_refusal(run, "disk space", "training.steps=1000000000", "model.vocab_size=20000",
                  "checkpoint={keep_snapshots=100000,snapshot_every=1}", "model.hidden_size=256")
    check_refusal(run, "memory", "model={hidden_size=32768,layers_per_stage=[200]}")
    path = run.directory / "train.bin"
    write_shard(path, generate_tokens(5000, seed=1) + [VOCAB_SIZE])
    check_refusal(run, "vocab_size")
    path.write_bytes(path.read_bytes()[:-100])
    check_refusal(run, "truncated")


def test_directory_of_another_run_is_unchanged(run):
    check_success(train(run))
    check_refusal(run, "training.seed = 2", "training.seed=2")
    write_shard(run.directory / "train.bin", generate_tokens(20000, seed=3))
    check_refusal(run, "content of data.train")
