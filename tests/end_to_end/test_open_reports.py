"""Expected failures for open bugs of reports and advice. journal/bugs.md lists the bugs."""

import json
import re
import shlex

from fork_helpers import fork_directory, run_printed_fork, train
from known_bugs import expect_failure
from launched_run import (ENDLESS_RUN, FIXED_STAGES, check_success, create_worker, create_workers,
                          run_farpipe)
from worker_cluster import FixedAddressGroup


def run_advised_fork(output):
    command = re.findall(r"^  \S+ (fork .*)", output, re.MULTILINE)[-1]
    return run_farpipe(*shlex.split(command))


def test_dead_worker_with_a_copied_advertised_address_raises_an_alert(run):
    group = FixedAddressGroup(run, ENDLESS_RUN, "abc")
    group.start_workers({"a": 0, "b": 1})
    group.wait_for_step("a", 1)
    group.start("c", 1, "--advertise", group.get_address("b"))
    group.wait_for_step("c", len(group.read_commits("a")) + 10)
    group.wait_for_status("a", lambda status: len(status["workers"]) == 3, "a lists c")
    group.kill("c")
    group.wait_for_step("a", len(group.read_commits("a")) + 10)
    status = group.wait_for_status(
        "a", lambda status: all(worker["state"] == "unreachable" for worker in status["workers"]
                                if worker["name"] == "c"), "a has lost c")
    with expect_failure("S403"):
        assert "c" in [worker["name"] for worker in status["workers"]]


def test_advice_after_a_second_equal_divergence_runs(run):
    def diverge():
        fork_directory(run.directory / "train", None, {
            "training.steps": 30, "optimizer.learning_rate": 1e30}, ["--force"])
        result = train(run)
        assert "The run diverged" in result.stderr
        return result.stderr

    run.configure([], {"training.steps": 10})
    check_success(train(run))
    run_printed_fork(diverge())
    result = run_advised_fork(diverge())
    with expect_failure("S405"):
        assert result.returncode == 0, result.stderr


def test_advice_of_a_refused_start_names_a_running_worker(run):
    group = FixedAddressGroup(run, ENDLESS_RUN, "abc")
    group.start_workers({"a": 0, "b": 1, "c": 1})
    group.wait_for_step("c", 5)
    group.kill("c")
    group.start("c", 1, "--set=training.steps=2000000")
    assert group.wait_for_exit(["c"]) == [1]
    command = re.findall(r"^  \S+ fork (\S+)", group.read_log("c"), re.MULTILINE)[-1]
    with expect_failure("S405"):
        assert command != group.get_address("c")


def test_control_characters_of_a_path_are_escaped(run):
    run.configure([], {"data.train": ["\x1b[2Jtrain.bin"]})
    result = train(run)
    assert result.returncode == 1 and "[2Jtrain.bin" in result.stderr
    with expect_failure("S405"):
        assert "\x1b" not in result.stderr


def test_fetched_commits_have_no_speed_in_tensorboard(run):
    def count_speeds():
        return sum(path.read_bytes().count(b"run/tokens_per_second")
                   for path in group.get_directory("c").glob("tensorboard/*"))

    group = FixedAddressGroup(run, {**ENDLESS_RUN, **FIXED_STAGES}, "abc")
    group.start_workers({"a": 0, "b": 1, "c": 1})
    group.wait_for_step("c", 5)
    group.kill("c")
    group.wait_for_step("a", len(group.read_commits("a")) + 30)
    group.stop_workers("a")
    group.start("c", 1)
    group.wait_for_status("c", lambda status: status.get("last_commit"), "c has read its log")
    speed_count = count_speeds()
    last_step = len(group.read_commits("b"))
    # Stage 0 has no worker, so every new commit of c is a fetched one.
    group.start("b", 1)
    group.wait_for_step("c", last_step)
    with expect_failure("S406"):
        assert count_speeds() <= speed_count


def test_plan_names_a_site_that_no_link_reaches(run):
    run.configure([*create_workers([1, 1]), create_worker("s1b", 1, "centrl")],
                  {"model.layers_per_stage": [1, 1]})
    result = run_farpipe(
        "plan", run.config_path, "--predict-only", "--teraflops", 1, "--json", "--set",
        'cluster.links=[{sites = ["east", "central"], mbit_per_second = 10}]')
    assert result.returncode == 1 or json.loads(result.stdout)["step_seconds"] > 0
    with expect_failure("S407"):
        assert "centrl" in result.stderr


def test_verify_accepts_a_complete_sum_that_no_commit_used(run):
    """The added events are those of a faulty replica that died before it sent its sum."""
    run.launch_and_check(create_workers([1, 1, 1]), FIXED_STAGES)
    additions = [event for event in run.read_events("s1a", "add") if event["step"] == 5]
    additions[-1]["digest"] = "1" * 32
    with (run.get_worker_directory("s0a") / "events.jsonl").open("a") as file:
        for sequence, event in enumerate(additions):
            print(json.dumps({**event, "sequence": sequence}), file=file)
    result = run_farpipe("verify", run.output_directory)
    assert "disagree on the gradient" in result.stdout
    with expect_failure("H14"):
        assert result.returncode == 0, result.stdout
