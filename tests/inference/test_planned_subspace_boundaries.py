"""Plans a run that starts from a subspace export, whose projectors belong to their layers."""

import json

import pytest

from launched_run import check_success, create_worker, read_json_lines, run_farpipe
from trained_run import export_model, prepare_corpus, run_training, train_model

SOURCE = {
    "compression.quantizer": None, "compression.rank": None, "compression.bits": None,
    "model.hidden_size": 64, "model.layers_per_stage": [1, 2], "training.microbatch_size": 8,
    "training.steps": 150}
# On equal workers, the head makes [2, 1] layers faster than [1, 2].
TUNING = {
    **SOURCE, "data.initial_weights": "export", "training.steps": 1,
    "cluster.workers": [create_worker("first", 0, "east"), create_worker("second", 0, "east"),
                        create_worker("third", 1, "west"), create_worker("fourth", 1, "west")],
    "cluster.links": [{"sites": ["east", "west"], "mbit_per_second": 8}]}


def test_proposal_keeps_the_loss_or_reports_the_gap(tmp_path):
    prepare_corpus(tmp_path)
    source_commits = train_model(tmp_path, "source", SOURCE)
    expected_loss = pytest.approx(source_commits[-1]["validation_loss"], rel=0.1)
    export_model(tmp_path / "source", tmp_path / "export")
    [control_commit] = train_model(tmp_path, "control", TUNING)
    assert control_commit["validation_loss"] == expected_loss

    plan = json.loads(check_success(run_farpipe(
        "plan", tmp_path / "control.toml", "--teraflops", 0.005, "--max-loss-gap", 3, "--json",
        "--output", tmp_path / "planned.toml")).stdout)
    check_success(run_farpipe("train", tmp_path / "planned.toml", "--output", tmp_path / "planned",
                              "--threads", 1))
    [commit] = read_json_lines(tmp_path / "planned/commits.jsonl")
    assert plan["loss_gap_percent"] is not None
    assert commit["validation_loss"] == expected_loss


def test_moved_boundary_has_a_notice_and_no_estimate(tmp_path):
    prepare_corpus(tmp_path)
    train_model(tmp_path, "source", {**SOURCE, "training.steps": 1})
    export_model(tmp_path / "source", tmp_path / "export")
    assert "Notice:" not in check_success(run_training(tmp_path, "control", TUNING)).stdout
    result = run_training(tmp_path, "moved", {**TUNING, "model.layers_per_stage": [2, 1]})
    assert "moves, adds or discards a projector" in check_success(result).stdout
    plan = json.loads(check_success(run_farpipe(
        "plan", tmp_path / "moved.toml", "--teraflops", 0.005, "--predict-only", "--json")).stdout)
    assert plan["loss_gap_percent"] is None


def test_proposal_keeps_an_uncompressed_boundary_and_the_trained_rank(tmp_path):
    settings = {"model.layers_per_stage": [1, 1, 1], "compression.boundary.1.ratio": 1}
    prepare_corpus(tmp_path)
    train_model(tmp_path, "source", {**SOURCE, **settings, "training.steps": 1})
    export_model(tmp_path / "source", tmp_path / "export")
    train_model(tmp_path, "control", {
        **TUNING, **settings,
        "cluster.workers": [create_worker("first", 0, "east"), create_worker("second", 1, "west"),
                            create_worker("third", 2, "north")],
        "cluster.links": [{"sites": ["east", "west"], "mbit_per_second": 0.5},
                          {"sites": ["east", "north"], "mbit_per_second": 0.5},
                          {"sites": ["west", "north"], "mbit_per_second": 50}]})
    check_success(run_farpipe("plan", tmp_path / "control.toml", "--teraflops", 0.005,
                              "--max-loss-gap", 5, "--output", tmp_path / "planned.toml"))
    result = run_farpipe("train", tmp_path / "planned.toml", "--output", tmp_path / "planned",
                         "--threads", 1)
    assert "Notice:" not in check_success(result).stdout
