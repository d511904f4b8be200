"""The forward ratio of runs whose validation is a large part of their traffic."""

import json
import re

import pytest

from fork_helpers import evaluate, read_commits, train
from launched_run import FIXED_STAGES, check_success, create_workers, run_farpipe
from test_open_compression import configure_default_compression, write_text_shards

MICROBATCH_SIZE_BYTES = 1024 * 128 * 2
RATIO_NOTICE = "the forward ratio may fall"


def read_train_summary(run):
    return json.loads((run.directory / "train/summary.json").read_text())


def test_link_bytes_meet_the_ratio(run):
    configure_default_compression(run, {
        **FIXED_STAGES, "compression.standard_model": True, "training.steps": 5,
        "training.microbatches": 8, "training.validation_microbatches": 3,
        "cluster.workers": create_workers([1, 1]),
        "cluster.links": [{"sites": ["east", "central"], "mbit_per_second": 200}]})
    assert run.launch() == 0
    sent_bytes = run.read_summary()["links"]["east->central"]["bytes_by_kind"]
    forward_bytes = sum(sent_bytes[kind] for kind in ("activation", "codec", "validation"))
    assert 43 * MICROBATCH_SIZE_BYTES / forward_bytes >= 8, sent_bytes


@pytest.mark.parametrize("is_standard, validation_count", [(True, 1), (False, 8)])
def test_budget_has_room_for_the_audit_of_each_message(run, is_standard, validation_count):
    configure_default_compression(run, {
        "compression.standard_model": is_standard, "training.steps": 4, "training.microbatches": 16,
        "training.validate_every": 4, "training.validation_microbatches": validation_count})
    result = check_success(train(run))
    assert RATIO_NOTICE not in result.stdout + result.stderr
    (boundary,) = read_train_summary(run)["boundaries"]
    forward_bytes = (boundary["activation_bytes"] + boundary["codec_bytes"] +
                     2 * boundary["validation_bytes"])
    assert (64 + validation_count) * MICROBATCH_SIZE_BYTES / forward_bytes >= 8


def test_validation_within_the_budget_has_the_loss_of_the_plain_model(run):
    write_text_shards(run)
    configure_default_compression(run, {
        "compression.standard_model": True, "training.steps": 30, "optimizer.warmup_steps": 2,
        "training.validation_microbatches": 4})
    check_success(train(run))
    assert read_train_summary(run)["min_compression_ratio"] >= 8
    loss = read_commits(run.directory / "train")[-1]["validation_loss"]
    assert evaluate(run.directory / "train")["loss"] == loss
    check_success(train(run, fork_step=30, settings={
        "compression.ratio": 1, "optimizer.learning_rate": 0, "training.steps": 31}))
    assert read_commits(run.directory / "train")[-1]["validation_loss"] == loss


def test_run_that_mostly_validates_names_the_ratio_that_it_reaches(run):
    configure_default_compression(run, {"compression.standard_model": True,
                                        "training.validation_microbatches": 12})
    result = check_success(train(run))
    output = result.stdout + result.stderr
    assert "lower training.validation_microbatches" in output
    named_ratio = float(output.split(f"{RATIO_NOTICE} from 8 to ")[1].split(",")[0])
    assert named_ratio <= read_train_summary(run)["min_compression_ratio"] <= 1.05 * named_ratio


def parse_lowest_named_ratio(output):
    return float(re.search(r"([0-9.]+) where a second replica audits", output)[1])


@pytest.mark.parametrize("is_standard", [True, False])
def test_every_report_has_the_ratio_of_the_link_beyond_the_budget(run, is_standard):
    configure_default_compression(run, {
        **FIXED_STAGES, "compression.standard_model": is_standard, "training.steps": 3,
        "training.microbatches": 8, "training.validation_microbatches": 12,
        "training.validate_every": 0, "cluster.workers": create_workers([1, 2]),
        "cluster.links": [{"sites": ["east", "central"], "mbit_per_second": 200}]})
    plan = json.loads(check_success(run_farpipe(
        "plan", run.config_path, "--predict-only", "--json", "--teraflops=0.1")).stdout)
    result = check_success(train(run))
    named_ratio = parse_lowest_named_ratio(result.stdout + result.stderr)
    assert plan["stages"][0]["output_ratio"] == named_ratio < 8

    (boundary,) = read_train_summary(run)["boundaries"]
    audited_ratio = 36 * MICROBATCH_SIZE_BYTES / (
        boundary["activation_bytes"] + boundary["codec_bytes"] + 2 * boundary["validation_bytes"])
    assert named_ratio <= audited_ratio <= 1.06 * named_ratio

    assert run.launch() == 0
    summary = run.read_summary()
    sent_bytes = summary["links"]["east->central"]["bytes_by_kind"]
    forward_bytes = sum(sent_bytes[kind] for kind in ("activation", "codec", "validation"))
    assert summary["boundaries"][0]["forward_ratio"] == pytest.approx(
        36 * MICROBATCH_SIZE_BYTES / forward_bytes, rel=0.01)


def test_notice_names_the_boundary_with_the_largest_shortfall(run):
    configure_default_compression(run, {
        "compression.standard_model": True, "model.layers_per_stage": [1, 1, 1],
        "compression.boundary.0.ratio": 2, "training.validation_microbatches": 12})
    result = check_success(train(run))
    assert f"{RATIO_NOTICE} from 8 to " in result.stdout + result.stderr


def test_notice_of_a_fork_counts_only_its_own_steps(run):
    configure_default_compression(run, {
        "compression.standard_model": True, "training.steps": 10, "training.microbatches": 8,
        "training.validation_microbatches": 1, "training.validate_every": 0})
    result = check_success(train(run))
    assert RATIO_NOTICE not in result.stdout + result.stderr
    result = check_success(train(run, fork_step=10, settings={"training.steps": 11}))
    named_ratio = parse_lowest_named_ratio(result.stdout + result.stderr)
    assert named_ratio <= read_train_summary(run)["min_compression_ratio"] < 8
