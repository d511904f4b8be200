"""The ranks of a subspace model after a fork that sets compression.bits."""

import json

from fork_helpers import train
from launched_run import check_success, run_farpipe
from test_open_compression import configure_default_compression


def export_rank(run, name):
    check_success(run_farpipe("export", run.directory / "train", "--output", run.directory / name))
    return json.loads((run.directory / name / "config.json").read_text())["boundaries"][0]["rank"]


def test_fork_keeps_the_rank_if_the_given_bits_meet_the_ratio(run):
    configure_default_compression(run, {})
    check_success(train(run))
    parent_rank = export_rank(run, "parent")
    check_success(train(run, fork_step=3, settings={"compression.bits": 2, "training.steps": 4}))
    assert export_rank(run, "fewer_bits") == parent_rank
    check_success(train(run, fork_step=4, settings={"training.steps": 5}))
    assert export_rank(run, "longer") == parent_rank
