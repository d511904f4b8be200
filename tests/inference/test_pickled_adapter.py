"""Starts a run from weights beside an adapter in PyTorch's own format."""

from launched_run import check_success
from trained_run import UNCOMPRESSED, export_model, prepare_corpus, run_training, train_model

SOURCE = {**UNCOMPRESSED, "training.steps": 1}
TUNING = {**SOURCE, "data.initial_weights": "export"}


def test_pickled_adapter_is_refused_only_for_a_new_run(tmp_path):
    prepare_corpus(tmp_path)
    train_model(tmp_path, "source", SOURCE)
    export_model(tmp_path / "source", tmp_path / "export")
    train_model(tmp_path, "stored", TUNING)
    (tmp_path / "export/adapter_model.bin").write_bytes(b"PK")
    result = run_training(tmp_path, "new", TUNING)
    assert result.returncode == 1
    assert "adapter_model.bin is an adapter" in result.stderr
    check_success(run_training(tmp_path, "stored", TUNING))
