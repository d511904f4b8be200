"""A worker's peak resident memory stays within --memory-mib, and free memory stores activations."""

import collections
import concurrent.futures
import pathlib
import re

import pytest
from fork_helpers import WorkerGroup, read_commits
from launched_run import (ENDLESS_RUN, FIXED_STAGES, check_success, read_json_lines, run_farpipe,
                          wait_until)

# Each makes one kind of buffer much larger than the program itself.
LARGE_STATES = {"model.hidden_size": 256, "model.intermediate_size": 4096,
                "model.num_attention_heads": 4, "optimizer.name": "adamw",
                "training.microbatches": 4, "checkpoint.commit_every": 1, "checkpoint.keep_last": 1}
LARGE_ACTIVATIONS = {"model.hidden_size": 64, "model.intermediate_size": 2048,
                     "training.microbatch_size": 128, "training.microbatches": 16}
MANY_MESSAGES = {"model.hidden_size": 128, "model.intermediate_size": 8,
                 "training.microbatch_size": 16, "training.microbatches": 1024,
                 "compression.quantizer": "bf16", "compression.rank": 120, "compression.bits": 16}


class LimitedGroup(WorkerGroup):
    def __init__(self, run, settings):
        super().__init__(run, {**ENDLESS_RUN, **FIXED_STAGES, **settings})
        self.limits_mib = {}

    def start_near_minimum(self, name, stage, extra_mib=0):
        self.limits_mib[name] = self.find_min_memory_mib(stage) + extra_mib
        self.start(name, stage, f"--memory-mib={self.limits_mib[name]}")

    def check_peaks(self):
        for name, process in self.processes.items():
            status = pathlib.Path(f"/proc/{process.pid}/status").read_text()
            assert int(re.search(r"VmHWM:\s*(\d+) kB", status)[1]) / 1024 <= self.limits_mib[name]

    def count_encoded_activations(self, name, last_step):
        """Returns the forward passes by step and microbatch."""
        events = read_json_lines(self.get_directory(name) / "events.jsonl")
        return collections.Counter(
            (event["step"], event["microbatch"]) for event in events
            if event["event"] == "encode" and event["message"] == "activation"
            and event["step"] <= last_step)


@pytest.mark.parametrize("settings", [LARGE_ACTIVATIONS, MANY_MESSAGES],
                         ids=["activations", "messages"])
def test_the_minimum_is_enough_and_changes_no_result(run, settings):
    group = LimitedGroup(run, {**settings, "checkpoint.commit_every": 1})
    group.start_near_minimum("a", 0)
    group.start_near_minimum("b", 1)
    group.wait_for_step("a", 2)
    group.check_peaks()
    commits = group.read_commits("a")[:2]
    group.kill("a", "b")
    reference = run.start_process(["train", run.config_path, "--output", run.directory / "train"],
                                  run.directory / "train.log")
    reference_path = run.directory / "train" / "commits.jsonl"
    wait_until(lambda: len(read_json_lines(reference_path)) >= 2, "train has 2 steps", [reference])
    assert read_commits(run.directory / "train")[:2] == commits


def test_the_minimum_holds_while_commits_stall_and_a_replica_joins(run, faults):
    group = LimitedGroup(run, {**LARGE_STATES, "runtime.disk_timeout_ms": 3000})
    for name, stage in [("a", 0), ("b", 0), ("c", 1)]:
        group.start_near_minimum(name, stage)
    group.wait_for_step("a", 2)
    group.start_near_minimum("d", 0)
    faults.set_rules("write checkpoints block 1")
    wait_until(lambda: "no progress" in group.query("status", "a").stdout, "a disk counts as hung")
    faults.set_rules()
    group.wait_for_step("d", len(group.read_commits("a")) + 4)
    group.check_peaks()


def test_the_minimum_holds_during_an_export(run):
    group = LimitedGroup(run, LARGE_STATES)
    group.start_near_minimum("a", 0)
    group.start_near_minimum("b", 1)
    group.wait_for_step("a", 2)
    address = (group.get_directory("a") / "address").read_text().strip()
    with concurrent.futures.ThreadPoolExecutor() as executor:
        for result in executor.map(
                lambda index: run_farpipe("export", address, *group.secret_option, "--output",
                                          run.directory / f"export-{index}"), range(4)):
            check_success(result)
    group.check_peaks()


def test_no_forward_pass_is_repeated_while_memory_is_free(run):
    group = LimitedGroup(run, LARGE_ACTIVATIONS)
    group.start_near_minimum("a", 0, extra_mib=100)
    group.start_near_minimum("b", 1)
    group.wait_for_step("a", 2)
    group.check_peaks()
    wait_until(lambda: len(group.count_encoded_activations("a", 2)) == 32, "a has logged step 2")
    assert set(group.count_encoded_activations("a", 2).values()) == {1}
