"""A fork changes a rank only if it names the new one."""

import re

import pytest

from fork_helpers import read_commits, train
from launched_run import check_success
from test_fork_bits import export_rank
from test_open_compression import configure_default_compression

SMALL_STEP = {"training.microbatches": 1, "training.microbatch_size": 4}


@pytest.mark.parametrize("parent_settings, changes, table", [
    ({}, {"compression.bits": 6}, "compression"),
    ({}, {"compression.ratio": 32}, "compression"),
    ({}, SMALL_STEP, "compression"),
    ({}, {"compression.quantizer": "bf16"}, "compression"),
    ({"compression.quantizer": "scalar"}, {"compression.ratio": 32}, "compression"),
    ({"compression.rank": 64}, {"compression.boundary.0.ratio": 32}, "compression.boundary.0"),
], ids=str)
def test_fork_is_refused_until_it_names_the_lower_rank(run, parent_settings, changes, table):
    configure_default_compression(run, parent_settings)
    check_success(train(run))
    commits = read_commits(run.directory / "train")
    changes = {**changes, "training.steps": 4}
    result = train(run, fork_step=3, settings=changes)
    assert result.returncode == 1 and read_commits(run.directory / "train") == commits
    parent_rank, rank = map(int, re.search(r"boundary 0 from (\d+) to (\d+)",
                                           result.stderr).groups())
    assert parent_rank == export_rank(run, "parent") and f"{table}.rank = {rank} " in result.stderr
    check_success(train(run, fork_step=3, settings={**changes, f"{table}.rank": rank}))
    assert export_rank(run, "fork") == rank < parent_rank


def test_fork_does_not_add_an_unnamed_subspace(run):
    configure_default_compression(run, {
        "model.layers_per_stage": [1, 1, 1], "compression.anchors": False,
        "compression.boundary.1.ratio": 1})
    check_success(train(run))
    result = train(run, fork_step=3,
                   settings={"compression.boundary.1.ratio": 8, "training.steps": 4})
    assert result.returncode == 1 and "compression.boundary.1.rank = " in result.stderr


def test_fork_does_not_lower_a_standard_models_rank(run):
    configure_default_compression(run, {"compression.standard_model": True})
    check_success(train(run))
    result = train(run, fork_step=3, settings={"compression.bits": 4, "training.steps": 4})
    assert result.returncode == 1 and "rank of boundary 0 from 128 to" in result.stderr
