"""Reports are true, and printed commands run."""

import json
import random
import re
import shutil
import subprocess

import pytest
from fork_helpers import ALL_SNAPSHOTS, fork_directory, read_runs, run_fork, run_printed_fork, train
from known_bugs import expect_failure
from launched_run import (ENDLESS_RUN, FIXED_STAGES, TIMEOUT_SECONDS, check_success, create_fault,
                          create_worker, create_workers, run_farpipe, wait_until, write_shard)
from worker_cluster import FixedAddressGroup


def run_in_shell(output):
    """Runs the last printed `fork` command, as a user would."""
    command = re.findall(r"^  (\S+ fork .*)", output, re.MULTILINE)[-1]
    return subprocess.run(["sh", "-c", command], capture_output=True, text=True)


def list_unreachable_workers(status):
    return [alert["subject"] for alert in status["alerts"] if alert["kind"] == "worker_unreachable"]


def test_dead_worker_with_a_copied_advertised_address_raises_an_alert(run):
    group = FixedAddressGroup(run, ENDLESS_RUN, "abc")
    group.start_workers({"a": 0, "b": 1})
    group.wait_for_step("a", 1)
    group.start("c", 1, "--advertise", group.get_address("b"))
    group.wait_for_step("c", len(group.read_commits("a")) + 10)
    group.wait_for_status("a", lambda status: len(status["workers"]) == 3, "a lists c")
    # The roster's entry in MessagePack: the name, the stage, the site and an empty address.
    paths = [group.get_directory(name) / "metadata" for name in "ab"]
    wait_until(lambda: all(path.exists() and b"\xa1c\x01\xa4east\xa0" in path.read_bytes()
                           for path in paths), "a and b have stored that c shares its address")
    group.kill("c")
    group.wait_for_step("a", len(group.read_commits("a")) + 10)
    group.wait_for_status("a", lambda status: list_unreachable_workers(status) == ["c"],
                          "a alerts that c is lost")
    group.stop_workers("a")
    group.start_workers({"a": 0, "b": 1})
    group.wait_for_status("a", lambda status: status["phase"] == "training"
                          and list_unreachable_workers(status) == ["c"], "a alerts again")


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
    check_success(run_in_shell(diverge()))
    check_success(train(run))


def test_advice_says_that_no_retained_step_precedes_the_divergence(run):
    run.configure([], {"training.steps": 5000, "optimizer.name": "adamw",
                       "optimizer.learning_rate": 0.0202, "optimizer.weight_decay": 100,
                       "optimizer.decay_fraction": 0, "checkpoint.history_mib": 0})
    result = train(run)
    assert "Its loss had risen before the first retained step" in result.stderr, result.stderr
    check_success(run_in_shell(result.stderr))


def test_advice_ignores_the_losses_of_an_abandoned_run(run):
    """The directory of a removed worker has only the first run, whose data had a far lower loss."""
    run.configure(create_workers([1, 1, 1]), {
        **ALL_SNAPSHOTS, **FIXED_STAGES, "checkpoint.snapshot_every": 20, "training.steps": 150,
        "optimizer.learning_rate": 0.01})
    assert run.launch() == 0
    shutil.copytree(run.get_worker_directory("s0a"), run.directory / "removed")
    write_shard(run.directory / "noise.bin", random.Random(1).choices(range(50), k=100000))
    fork_directory(run.output_directory, 40, {"data.train": [str(run.directory / "noise.bin")],
                                              "training.steps": 1000000})
    launcher = run.start_launch()
    wait_until(lambda: any(commit["step"] >= 85 and commit["loss"] > 3.5
                           for commit in run.read_commits()), "the fork has step 85", [launcher])
    # A start would have given it the fork.
    (run.directory / "removed").rename(run.get_worker_directory("a0"))
    fork_directory(run.output_directory, None, {"optimizer.learning_rate": 1e30})
    assert launcher.wait(TIMEOUT_SECONDS) != 0
    assert int(re.search(r"continue from step (\d+)", run.log_path.read_text())[1]) >= 80


def test_command_of_a_refused_dry_run_changes_nothing(run):
    directory = run.directory / "train"
    run.configure([], {"training.steps": 10})
    check_success(train(run))
    fork_directory(directory, 5, {"optimizer.weight_decay": 0.2})
    result = run_fork(directory, 5, {"optimizer.learning_rate": 0.001}, ["--dry-run", "--force"])
    assert "--force" in result.stderr
    check_success(run_in_shell(result.stderr))
    assert len(read_runs(directory)) == 2


def test_printed_command_quotes_any_path(run):
    name = "a 'b' $c \x1b[2J\x9b\r"
    run.configure([], {"training.steps": 10})
    check_success(train(run, name))
    result = train(run, name, settings={"training.steps": 20})
    assert result.returncode == 1 and not re.search("[\x1b\x9b]", result.stderr), result
    check_success(run_in_shell(result.stderr))
    assert len(read_runs(run.directory / name)) == 2


@pytest.mark.parametrize("join", ["abc", ""])
def test_advice_of_a_refused_start_runs(run, join):
    group = FixedAddressGroup(run, ENDLESS_RUN, "abc")
    group.start_workers({"a": 0, "b": 1, "c": 1})
    group.wait_for_step("c", 5)
    path = group.get_directory("c") / "metadata"
    wait_until(lambda: path.exists() and group.get_address("a").encode() in path.read_bytes(),
               "c has stored the address of a")
    group.kill("c")
    group.wait_for_step("a", len(group.read_commits("a")) + 10)
    group.start("c", 1, "--set=training.steps=2000000", join=join)
    assert group.wait_for_exit(["c"]) == [1]
    check_success(run_in_shell(group.read_log("c")))
    group.wait_for_status("a", lambda status: status["final_step"] == 2000000, "a has forked")


def test_advice_of_a_refused_start_does_not_fork_another_run(run):
    """The other run has the same secret, and the address of a."""
    group = FixedAddressGroup(run, ENDLESS_RUN, "ab")
    group.start_workers({"a": 0, "b": 1})
    group.wait_for_step("b", 5)
    group.kill("a")
    group.kill("b")
    group.start("b", 1, "--set=training.steps=2000000")
    command = wait_until(lambda: re.search(r"^  \S+ fork .*\n", group.read_log("b"), re.MULTILINE),
                         "b prints a command")[0]
    group.kill("b")
    for name in "ab":
        shutil.rmtree(group.get_directory(name))
    group.edit_config({"optimizer.learning_rate": 0.001})
    group.start_workers({"a": 0, "b": 1})
    for name in "ab":
        group.wait_for_step(name, 5)
    result = run_in_shell(command)
    assert result.returncode == 1 and "--run" in result.stderr, result


def test_fork_without_a_step_accepts_only_a_run_of_the_current_lineage(run):
    directory = run.directory / "train"
    run.configure([], {"training.steps": 10})
    check_success(train(run))
    fork_directory(directory, None, {"training.steps": 12}, ["--run=0"])
    check_success(train(run))
    fork_directory(directory, 10, {"training.steps": 14}, ["--force"])
    result = run_fork(directory, None, {"training.steps": 16}, ["--run=1"])
    assert result.returncode == 1 and "--run 1 is abandoned" in result.stderr, result
    fork_directory(directory, None, {"training.steps": 16}, ["--run=0"])


def test_fork_ignores_delayed_microbatches_that_update_delay_has_replaced(run):
    directory = run.directory / "train"
    run.configure([], {"training.steps": 4, "training.delayed_microbatches": 2})
    check_success(train(run))
    fork_directory(directory, None, {"training.update_delay": 1, "training.steps": 6})
    check_success(train(run))
    result = check_success(run_farpipe("fork", directory, run.config_path,
                                       "--set=training.steps=8"))
    assert "training.delayed_microbatches = 2, which an earlier fork has replaced" in result.stderr
    check_success(train(run))


def test_control_characters_of_a_path_are_escaped(run):
    run.configure([], {"data.train": ["\x1b[2Jtrain.bin"]})
    result = train(run)
    assert result.returncode == 1 and "[2Jtrain.bin" in result.stderr
    assert "\x1b" not in result.stderr
    assert "\\x1b[2J" in run_farpipe("status", "a", "\x1b[2J").stderr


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
    assert count_speeds() <= speed_count


def predict_run(run, rates, round_trip_ms=0):
    """`rates` has the Mbit/s of each listed pair of sites."""
    links = ", ".join(f"{{sites = {json.dumps(sites)}, mbit_per_second = {rate}, "
                      f"round_trip_ms = {round_trip_ms}}}"
                      for sites, rate in rates.items())
    return run_farpipe("plan", run.config_path, "--predict-only", "--teraflops", 1, "--json",
                       "--set", f"cluster.links=[{links}]")


def test_plan_names_a_site_that_no_link_reaches(run):
    run.configure([*create_workers([1, 1]), create_worker("s1b", 1, "centrl")],
                  {"model.layers_per_stage": [1, 1]})
    result = predict_run(run, {("east", "central"): 10})
    assert result.returncode == 1 and "centrl" in result.stderr
    assert "cluster.links is empty" in check_success(predict_run(run, {})).stderr


def test_plan_gives_an_unlisted_link_the_rate_of_its_path(run):
    run.configure(create_workers([1, 1, 1]), {"model.layers_per_stage": [1, 1, 1]})
    rates = {("east", "west"): 1, ("central", "west"): 5}
    result = check_success(predict_run(run, rates))
    assert "no link between central and east" in result.stderr
    plan = json.loads(result.stdout)
    for link in [plan["links"]["central->east"], plan["links"]["east->central"]]:
        assert 8e-6 * link["bytes_per_step"] / link["busy_seconds"] == pytest.approx(1)
    faster = check_success(predict_run(run, {**rates, ("east", "west"): 5}))
    assert json.loads(faster.stdout)["step_seconds"] < plan["step_seconds"]
    # A microbatch crosses the unlisted link, whose path has two links, and one listed link.
    distant = check_success(predict_run(run, rates, round_trip_ms=500))
    assert json.loads(distant.stdout)["step_seconds"] > 3 * 0.5


def test_verify_accepts_a_complete_sum_that_no_commit_used(run):
    """The added events are those of a faulty replica that died before it sent its sum.

    Nobody was excluded, so a run whose committed sum was the wrong one has the same events.
    """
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


@pytest.mark.parametrize("has_schedule", [False, True])
def test_launch_reports_that_a_site_lacks_the_final_step(run, has_schedule):
    workers = [create_worker(f"{site}{stage}", stage, site)
               for site in ["east", "central"] for stage in range(2)]
    settings = {**FIXED_STAGES, "model.layers_per_stage": [1, 1], "training.steps": 10}
    run.launch_and_check(workers, settings)
    fork_directory(run.output_directory, None, {"training.steps": 20})
    faults = [create_fault("set_speed", "east0", speed=0.9, after_step=12)] if has_schedule else []
    run.configure(workers[:2], settings, faults)
    assert run.launch() == (0 if has_schedule else 5)
    assert "The final step is only in site east" in run.log_path.read_text()
    run.configure(workers, settings)
    assert run.launch() == 0


def test_repeated_launch_reports_that_a_site_lacks_the_final_step(run):
    workers = [create_worker(f"{site}{stage}", stage, site)
               for site in ["east", "central"] for stage in range(2)]
    settings = {**FIXED_STAGES, "model.layers_per_stage": [1, 1], "training.steps": 10}
    run.launch_and_check(workers, settings)
    run.configure(workers[:2], settings)
    assert run.launch() == 0
    fork_directory(run.output_directory, None, {"training.steps": 20})
    assert run.launch() == 5
    assert run.launch() == 5


def test_evaluate_names_an_unknown_setting_of_the_recorded_configuration(run, monkeypatch):
    run.configure([], {"training.steps": 2})
    check_success(train(run))
    with (run.directory / "train/resolved_config.toml").open("a") as file:
        print("unknown_setting = 1", file=file)
    # So that a double free always aborts.
    monkeypatch.setenv("LD_PRELOAD", "libc_malloc_debug.so.0")
    monkeypatch.setenv("MALLOC_CHECK_", "3")
    result = run_farpipe("evaluate", run.directory / "train")
    assert result.returncode == 1 and "unknown_setting" in result.stderr, result
