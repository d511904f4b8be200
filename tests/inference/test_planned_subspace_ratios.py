"""The ratios that `plan` proposes for a run that starts from a subspace export."""

import json

from launched_run import check_success, create_worker, run_farpipe
from trained_run import export_model, prepare_corpus, train_model


def configure_tuning(directory, hidden_size, ratio, mbit_per_second):
    """Writes tuning.toml, which starts from an export with the same settings."""
    settings = {
        "compression.quantizer": None, "compression.rank": None, "compression.bits": None,
        "compression.ratio": ratio, "model.hidden_size": hidden_size,
        "model.layers_per_stage": [1, 1], "training.microbatch_size": 8, "training.steps": 1,
        "cluster.workers": [create_worker("first", 0, "east"), create_worker("second", 1, "west")],
        "cluster.links": [{"sites": ["east", "west"], "mbit_per_second": mbit_per_second}]}
    prepare_corpus(directory)
    train_model(directory, "source", settings)
    export_model(directory / "source", directory / "export")
    train_model(directory, "tuning", {**settings, "data.initial_weights": "export"})


def run_plan(directory, *arguments):
    return run_farpipe("plan", directory / "tuning.toml", "--teraflops", 0.005, "--json",
                       *arguments)


def read_loss_gap(result):
    return json.loads(check_success(result).stdout)["loss_gap_percent"]


def test_max_ratio_accepts_the_ratio_of_the_export(tmp_path):
    configure_tuning(tmp_path, hidden_size=64, ratio=2, mbit_per_second=8)
    check_success(run_plan(tmp_path))
    result = run_plan(tmp_path, "--max-ratio", 2)
    assert result.returncode == 0, result.stderr


def test_proposal_on_a_fast_link_meets_max_loss_gap(tmp_path):
    configure_tuning(tmp_path, hidden_size=128, ratio=8, mbit_per_second=10000)
    assert read_loss_gap(run_plan(tmp_path, "--predict-only")) <= 3
    percent = read_loss_gap(run_plan(tmp_path, "--max-loss-gap", 3))
    assert percent is not None and percent <= 3
