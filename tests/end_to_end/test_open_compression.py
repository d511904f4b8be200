"""Expected failures for open bugs of the loss and the ratio. journal/bugs.md lists the bugs."""

import json
import os
import pathlib
import sysconfig
import tomllib

import pytest

from fork_helpers import format_overrides, read_commits, train
from known_bugs import expect_failure
from launched_run import check_success, create_workers, run_farpipe, write_shard, write_toml

long_test = pytest.mark.skipif(not os.environ.get("FARPIPE_LONG_TESTS"),
                               reason="can take minutes; set FARPIPE_LONG_TESTS=1")
STANDARD_MODEL_RUN = {
    "compression.standard_model": True, "model.layers_per_stage": [1] * 8, "training.steps": 400,
    "training.validate_every": 0, "training.validation_microbatches": 256,
    "checkpoint.commit_every": 100, "training.seed": 1}


def configure_default_compression(run, settings):
    if settings.get("optimizer.name") == "adamw":  # The default method of wider AdamW runs.
        settings = {"compression.standard_model": True, **settings}
    write_toml(run.config_path, {
        "data.train": ["train.bin"], "data.validation": ["val.bin"], "model.vocab_size": 256,
        "model.hidden_size": 128, "model.intermediate_size": 128, "model.num_attention_heads": 2,
        "model.layers_per_stage": [1, 1], "training.steps": 3, "training.microbatches": 4,
        "training.microbatch_size": 8, "training.sequence_length": 128,
        "training.validation_microbatches": 1, **settings})


def write_text_shards(run):
    """Uses the bytes of Python's standard library as tokens."""
    paths = sorted(pathlib.Path(sysconfig.get_path("stdlib")).glob("*.py"))
    write_shard(run.directory / "val.bin", b"".join(path.read_bytes() for path in paths[::10]))
    del paths[::10]
    write_shard(run.directory / "train.bin", b"".join(path.read_bytes() for path in paths))


def compute_loss_ratio(run):
    """Returns the final validation loss, divided by that of uncompressed bf16 training."""
    overrides = {"compressed": {},
                 "reference": {"compression.ratio": 1, "training.precision": "bf16"}}
    for name, settings in overrides.items():
        run.start_process(["train", run.config_path, "--output", run.directory / name, "--threads",
                           2, *format_overrides(settings)], run.directory / f"{name}.log")
    assert [process.wait(3600) for process in run.processes] == [0, 0]
    loss, reference_loss = (read_commits(run.directory / name)[-1]["validation_loss"]
                            for name in overrides)
    return loss / reference_loss


@long_test
def test_default_compression_loses_at_most_three_percent(run):
    write_text_shards(run)
    configure_default_compression(run, {
        "model.hidden_size": 64, "model.intermediate_size": 256, "model.num_attention_heads": 1,
        "model.layers_per_stage": [1] * 4, "training.steps": 1600, "training.microbatches": 2,
        "training.validate_every": 0, "training.validation_microbatches": 256,
        "checkpoint.commit_every": 100, "training.seed": 1})
    loss_ratio = compute_loss_ratio(run)
    assert loss_ratio <= 1.03


@pytest.mark.parametrize("hidden_size, anchor_rank", [(64, 64), (128, 0)])  # 0 is half the width.
def test_only_a_narrow_subspace_has_anchors_of_full_width(run, hidden_size, anchor_rank):
    configure_default_compression(run, {"model.hidden_size": hidden_size, "training.steps": 1})
    check_success(train(run))
    config = tomllib.loads((run.directory / "train/resolved_config.toml").read_text())
    assert config["compression"]["anchor_rank"] == anchor_rank


@long_test
def test_standard_model_of_width_128_loses_at_most_three_percent(run):
    write_text_shards(run)
    configure_default_compression(run, STANDARD_MODEL_RUN)
    assert compute_loss_ratio(run) <= 1.03


def test_recorded_short_adamw_run_loses_at_most_three_percent():
    """Each run takes 13 core-hours. `benchmarks/loss_study.py run NAME` replaces its record."""
    path = pathlib.Path(__file__).parents[2] / "benchmarks/loss_results.jsonl"
    losses = {record["name"]: record["validation_losses"]
              for record in map(json.loads, path.read_text().splitlines())}
    loss_ratio = losses["full_adamw_400_8x"]["400"] / losses["full_adamw_400"]["400"]
    with expect_failure("L4"):
        assert loss_ratio <= 1.03


def test_reported_ratio_counts_validation_messages(run):
    configure_default_compression(run, {
        "optimizer.name": "adamw", "training.microbatches": 8,
        "cluster.workers": create_workers([1, 1]),
        "cluster.links": [{"sites": ["east", "central"], "mbit_per_second": 200}]})
    assert run.launch() == 0
    summary = run.read_summary()
    sent_bytes = summary["links"]["east->central"]["bytes_by_kind"]
    # 24 training microbatches and 1 validation microbatch, each of 1024 tokens in bf16.
    ratio = 25 * 1024 * 128 * 2 / sum(sent_bytes.get(kind, 0)
                                      for kind in ("activation", "codec", "validation"))
    assert ratio >= 0.9 * summary["boundaries"][0]["forward_ratio"], sent_bytes


def test_standard_model_meets_its_ratio_with_validation_messages(run):
    configure_default_compression(run, {"optimizer.name": "adamw", "training.microbatches": 8})
    check_success(train(run))
    ratio = json.loads((run.directory / "train/summary.json").read_text())["min_compression_ratio"]
    assert ratio >= 8


def test_unmeasured_backward_bits_give_a_notice(run):
    configure_default_compression(run, {
        "model.hidden_size": 64, "model.num_attention_heads": 1, "model.layers_per_stage": [1] * 8,
        "compression.backward_bits": 0.25})
    result = check_success(train(run))
    assert "Notice" in result.stdout + result.stderr


def test_fork_that_doubles_the_scalar_ratio_keeps_the_rank(run):
    def export_rank(name):
        directory = run.directory / name
        check_success(run_farpipe("export", run.directory / "train", "--output", directory))
        return json.loads((directory / "config.json").read_text())["boundaries"][0]["rank"]

    configure_default_compression(run, {"compression.quantizer": "scalar"})
    check_success(train(run))
    parent_rank = export_rank("parent")
    check_success(train(run, fork_step=3, settings={"compression.ratio": 16, "training.steps": 4}))
    fork_rank = export_rank("fork")
    assert fork_rank == parent_rank


def test_low_bit_gradients_do_not_diverge_at_learning_rate_zero(run):
    write_text_shards(run)
    configure_default_compression(run, {
        "data.validation": [], "model.layers_per_stage": [1] * 24, "training.steps": 10,
        "training.microbatch_size": 1, "training.sequence_length": 1024, "optimizer.name": "adamw",
        "optimizer.learning_rate": 0, "compression.ratio": 16})
    result = train(run)
    assert "diverged" not in result.stdout + result.stderr
    assert result.returncode == 0 or "too few bits per value" in result.stderr


def test_unbounded_gradient_noise_is_refused_for_runs_and_forks(run):
    configure_default_compression(run, {"model.layers_per_stage": [1] * 8, "training.steps": 1,
                                        "optimizer.name": "adamw"})
    settings = {"compression.backward_bits": 0.25, "training.steps": 2}
    check_success(train(run))
    for result in train(run, "new", settings=settings), train(run, fork_step=1, settings=settings):
        assert result.returncode == 1 and "too few bits per value for 8 stages" in result.stderr
