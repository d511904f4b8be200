"""A613: an empty worker's memory is checked against the run that it joins."""

import re

import pytest
from launched_run import TIMEOUT_SECONDS, wait_until, write_toml
from worker_cluster import FixedAddressGroup

# A new run with these settings delays half of its microbatches.
SETTINGS = {"model.vocab_size": 4096, "model.hidden_size": 256, "model.layers_per_stage": [1] * 8,
            "data.train": ["train.bin"], "training.steps": 400, "training.microbatches": 16,
            "training.sequence_length": 512, "compression.ratio": 4}
NO_DELAY = "--set=training.delayed_microbatches=0"


def read_min_memory_mib(group, *arguments):
    group.start("b", 0, "--memory-mib=16", *arguments)
    assert group.processes.pop("b").wait(TIMEOUT_SECONDS) == 1
    return int(re.findall(r"at least (\d+) MiB", group.read_log("b"))[-1])


def start_small_worker(run, *peer_arguments):
    """Starts c with the memory for a run without delayed microbatches, beside a."""
    group = FixedAddressGroup(run, {}, names="a")
    write_toml(run.config_path, SETTINGS)
    min_memory_mib = read_min_memory_mib(group, NO_DELAY)
    assert min_memory_mib < read_min_memory_mib(group)
    group.start("a", 0, *peer_arguments)
    group.start("c", 0, f"--memory-mib={min_memory_mib}", join="a")
    wait_until(lambda: group.processes["c"].poll() is not None
               or "Joined run" in group.read_log("c"), "c decides")
    return group


def test_an_empty_worker_needs_no_memory_for_a_delay_that_its_run_lacks(run):
    group = start_small_worker(run, NO_DELAY)
    assert group.processes["c"].poll() is None, group.read_log("c")


@pytest.mark.parametrize("arguments", [[], ["--set=training.update_delay=1"]], ids=["half", "all"])
def test_an_empty_worker_records_no_run_whose_delay_exceeds_its_memory(run, arguments):
    group = start_small_worker(run, *arguments)
    assert group.processes["c"].poll() == 1
    assert "needs at least" in group.read_log("c").splitlines()[-1]
    assert not group.get_directory("c").exists()
