"""Starts runs from a subspace export that has no projector at one of their boundaries."""

import re

import pytest

from launched_run import check_success, read_json_lines
from trained_run import export_model, prepare_corpus, run_training, train_model

DEFAULT_CODEC = {
    "compression.quantizer": None, "compression.rank": None, "compression.bits": None,
    "model.hidden_size": 64, "training.microbatch_size": 8, "training.steps": 150}
TUNING = {**DEFAULT_CODEC, "data.initial_weights": "export", "training.steps": 1}


@pytest.mark.parametrize("source_settings", [
    {"compression.boundary.1.ratio": 1}, {"model.layers_per_stage": [1, 2]}])
def test_added_boundary_keeps_the_loss_or_is_reported(tmp_path, source_settings):
    prepare_corpus(tmp_path)
    source_commits = train_model(tmp_path, "source", {**DEFAULT_CODEC, **source_settings})
    expected_loss = pytest.approx(source_commits[-1]["validation_loss"], rel=0.1)
    export_model(tmp_path / "source", tmp_path / "export")
    [control_commit] = train_model(tmp_path, "control", {**TUNING, **source_settings})
    assert control_commit["validation_loss"] == expected_loss

    result = run_training(tmp_path, "tuned", TUNING)
    if result.returncode == 1 and "data.initial_weights: " in result.stderr:
        return
    check_success(result)
    [commit] = read_json_lines(tmp_path / "tuned/commits.jsonl")
    assert "Notice:" in result.stdout or commit["validation_loss"] == expected_loss


def test_both_remedies_for_an_added_boundary_start_the_run(tmp_path):
    prepare_corpus(tmp_path)
    train_model(tmp_path, "source",
                {**DEFAULT_CODEC, "model.layers_per_stage": [1, 2], "training.steps": 1})
    export_model(tmp_path / "source", tmp_path / "export")
    remedies = re.findall(r"(compression\.\S+) = (\d+)",
                          run_training(tmp_path, "refused", TUNING).stderr)
    assert len(remedies) == 2
    for key, value in remedies:
        train_model(tmp_path, key, {**TUNING, key: int(value)})
