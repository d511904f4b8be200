"""SIGTERM to workers, `train` and `launch`; /readyz; and `farpipe forget`."""

import json
import re
import shutil
import signal
import urllib.error
import urllib.request

import pytest
from fork_helpers import WorkerGroup, read_commits
from launched_run import (ENDLESS_RUN, FIXED_STAGES, check_success, create_fault, create_workers,
                          read_json_lines, remove_times, run_farpipe, wait_for_monitor, wait_until)

# With the longest commit interval, nearly every computed step is uncommitted.
UNSAVED_RUN = {**ENDLESS_RUN, **FIXED_STAGES, "model.layers_per_stage": [1, 1],
               "checkpoint.commit_every": 1000, "checkpoint.snapshot_every": 1000,
               "runtime.grace_period_ms": 150000}
STAGES = {"a0": 0, "b0": 0, "a1": 1, "b1": 1}


def read_status(group, name):
    result = group.query("status", name, "--json")
    return json.loads(result.stdout) if result.returncode == 0 else {}


def wait_for_computed_step(group, name, step):
    """Returns the last computed step."""
    def read_step():
        computed_step = (read_status(group, name).get("last_computed") or {}).get("step", 0)
        return computed_step >= step and computed_step
    return wait_until(read_step, f"step {step} is computed")


def start_group(run, settings=None, sites=None):
    group = WorkerGroup(run, {**UNSAVED_RUN, **(settings or {})})
    for name, stage in STAGES.items():
        group.start(name, stage, "--machine", name, site=(sites or {}).get(name, "east"),
                    monitor_address=0)
    for name in STAGES:
        wait_until(lambda: run.read_events(name, "update"), f"{name} has applied an update")
    return group


def drain_workers(group, names):
    for name in names:
        group.processes[name].terminate()
    assert group.wait_for_exit(names) == [-signal.SIGTERM] * len(names)


def read_log(run, name):
    return (run.directory / f"{name}.log").read_text()


def check_commits_match_trainer(run, commits):
    run.configure([], {**run.settings, "checkpoint.commit_every": 1})
    assert run.compute_reference_commits(len(commits)) == commits


def fetch_readiness(run, name):
    url = f"http://{wait_for_monitor(run.directory / f'{name}.log')}/readyz"
    try:
        with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(url) as response:
            return response.status, response.read().decode()
    except urllib.error.HTTPError as error:
        return error.code, error.read().decode()


@pytest.mark.parametrize("stage_site", ["east", "west"])
def test_drained_stage_loses_no_step_with_its_disks(run, stage_site):
    group = start_group(run, sites={"a1": stage_site, "b1": stage_site})
    computed_step = wait_for_computed_step(group, "a0", 5)
    drain_workers(group, ["a1", "b1"])
    for name in ("a1", "b1"):
        assert "Drained after step" in read_log(run, name).splitlines()[-1]
        shutil.rmtree(group.get_directory(name))

    commit_count = read_status(group, "a0")["last_commit"]["step"]
    assert commit_count >= computed_step
    group.start("c1", 1, "--machine", "c1", site=stage_site)
    wait_for_computed_step(group, "a0", commit_count + 5)
    assert min(event["step"] for event in run.read_events("c1", "update")) > commit_count
    drain_workers(group, list(group.processes))
    check_commits_match_trainer(run, group.read_commits("a0"))


def test_drained_cluster_commits_and_resumes(run):
    group = start_group(run)
    computed_step = wait_for_computed_step(group, "a0", 5)
    drain_workers(group, list(STAGES))
    commit_count = max(len(group.read_commits(name)) for name in STAGES)
    assert commit_count >= computed_step
    check_success(run_farpipe("verify", *map(group.get_directory, STAGES)))
    update_count = len(run.read_events("a1", "update"))
    for name, stage in STAGES.items():
        group.start(name, stage, "--machine", name)
    wait_for_computed_step(group, "a0", commit_count + 5)
    updates = wait_until(lambda: run.read_events("a1", "update")[update_count:], "a1 continues")
    assert updates[0]["step"] > commit_count


def wait_for_members(group, names):
    def has_members():
        status = read_status(group, "a0")
        return status.get("health") == "ok" and [
            worker["name"] for worker in status["workers"]] == names
    wait_until(has_members, f"the run is healthy with the workers {names}")


def test_drained_worker_raises_no_alert_and_may_return(run):
    group = start_group(run)
    drain_workers(group, ["b1"])
    wait_for_members(group, ["a0", "b0", "a1"])
    assert [worker["name"] for worker in read_status(group, "a0")["departed_workers"]] == ["b1"]
    group.start("b1", 1, "--machine", "b1")
    wait_for_members(group, list(STAGES))
    group.kill("b1")
    wait_until(lambda: any(alert["kind"] == "worker_unreachable"
                           for alert in read_status(group, "a0")["alerts"]), "b1 has an alert")


def test_forgotten_worker_raises_no_alert_even_after_a_restart(run):
    group = start_group(run, {"checkpoint.commit_every": 1})
    assert "it is reachable" in group.query("forget", "a0", "b1").stderr
    assert "no worker of that name" in group.query("forget", "a0", "x").stderr
    group.kill("b1")
    wait_until(lambda: group.query("forget", "a0", "b1").returncode == 0, "b1 is forgotten")
    wait_for_members(group, ["a0", "b0", "a1"])
    assert read_status(group, "a1")["departed_workers"][0]["name"] == "b1"
    group.kill("a0")
    group.start("a0", 0, "--machine", "a0")
    wait_for_members(group, ["a0", "b0", "a1"])


def test_drained_workers_still_forbid_a_fork_of_the_others(run):
    group = start_group(run)
    drain_workers(group, ["b0", "b1"])
    drain_workers(group, ["a0", "a1"])
    for name in ("a0", "a1"):
        group.start(name, STAGES[name], "--paused")
    wait_until(lambda: read_status(group, "a0").get("phase") == "paused", "a0 has paused")
    result = group.query("fork", "a0", "--set=optimizer.learning_rate=0.001")
    assert result.returncode == 1 and "b0, b1 may have" in result.stderr


@pytest.mark.parametrize("has_second_signal", [False, True])
def test_drain_that_cannot_complete_ends_by_the_signal(run, faults, has_second_signal):
    settings = {"runtime.disk_timeout_ms": 600000}
    group = start_group(run, settings if has_second_signal else {
        **settings, "runtime.grace_period_ms": 1000})
    wait_until(lambda: fetch_readiness(run, "a1") == (200, "ready\n"), "a1 is ready")
    faults.set_rules(*[f"write {name}/runs block 1" for name in STAGES])
    wait_until(lambda: (status := read_status(group, "a1")).get("last_computed")
               != status.get("last_commit"), "a step is uncommitted")
    group.processes["a1"].terminate()
    if has_second_signal:
        wait_until(lambda: "is draining" in fetch_readiness(run, "a1")[1], "a1 is not ready")
        assert fetch_readiness(run, "a1")[0] == 503
        group.processes["a1"].terminate()
    assert group.wait_for_exit(["a1"]) == [-signal.SIGTERM]
    expected_text = "Interrupted." if has_second_signal else "are not committed"
    assert expected_text in read_log(run, "a1").splitlines()[-1]
    faults.set_rules()


def test_worker_that_has_not_joined_is_not_ready_and_ends_at_once(run):
    group = WorkerGroup(run, UNSAVED_RUN)
    group.start("a1", 1, monitor_address=0, is_refused=True)
    assert fetch_readiness(run, "a1")[0] == 503
    drain_workers(group, ["a1"])
    assert "has not joined a run. Keep this state" in read_log(run, "a1").splitlines()[-1]


@pytest.mark.parametrize("command", ["train", "launch"])
def test_command_commits_its_computed_steps(run, command):
    run.configure(create_workers([2, 1]), UNSAVED_RUN)
    output_directory, log_path = run.directory / "output", run.directory / "command.log"
    options = ["--monitor", "off"] if command == "launch" else []
    process = run.start_process([command, run.config_path, "--output", output_directory, *options],
                                log_path)

    def read_computed_step():
        return max(map(int, re.findall(r"^step +(\d+)", log_path.read_text(), re.M)), default=0)
    wait_until(lambda: read_computed_step() >= 3, "three steps are computed")
    computed_step = read_computed_step()
    process.terminate()
    wait_until(lambda: process.poll() is not None, f"`{command}` exits")
    assert process.returncode in (-signal.SIGTERM, 128 + signal.SIGTERM)
    commits = read_commits(output_directory)
    assert len(commits) >= computed_step
    assert f"Stopped after step {len(commits)}." in log_path.read_text()
    check_success(run_farpipe("verify", output_directory))
    check_commits_match_trainer(run, commits)


def test_launch_drains_workers_on_schedule(run):
    run.configure(create_workers([2, 2]),
                  {"model.layers_per_stage": [1, 1], "training.steps": 300, **FIXED_STAGES},
                  faults=[create_fault("drain", "s1a", "s1b", after_step=5)])
    assert run.launch() == 0
    for name in ("s1a", "s1b"):
        assert "Drained after step" in (run.get_worker_directory(name) / "output.log").read_text()
    check_commits_match_trainer(
        run, remove_times(read_json_lines(run.output_directory / "commits.jsonl")))


def pin_newest_snapshot(group):
    """Returns the step, or False if it has expired meanwhile."""
    step = len(group.read_commits("a0")) // 5 * 5
    return group.query("pin", "a0", "--step", step).returncode == 0 and step


def test_drain_hands_over_the_pin_of_an_abandoned_run(run):
    group = start_group(run, {"checkpoint.commit_every": 1, "checkpoint.snapshot_every": 5})
    group.wait_for_step("a0", 10)
    pinned_step = wait_until(lambda: pin_newest_snapshot(group), "a snapshot is pinned")
    group.fork("a0", {"optimizer.learning_rate": 0.001}, "--fork-at", 5)
    for name in ("c0", "c1"):
        group.start(name, name[1], "--machine", name)
    for name in ("c0", "c1"):
        wait_until(lambda: run.read_events(name, "update"), f"{name} has applied an update")
    drain_workers(group, list(STAGES))
    group.kill("c0", "c1")
    check_success(run_farpipe("export", *map(group.get_directory, ["c0", "c1"]), "--run", 0,
                              "--step", pinned_step, "--output", run.directory / "export"))


def test_side_that_has_taken_over_forks_only_with_force(run):
    group = start_group(run, {"runtime.rebalance_delay_ms": 60000, "runtime.replay_delay_ms": 500,
                              "checkpoint.commit_every": 1},
                        sites={"a1": "west", "b1": "west"})
    group.wait_for_step("a1", 5)
    group.kill("a0", "b0")
    group.wait_for_step("a1", len(group.read_commits("a1")) + 10)
    result = group.query("fork", "a1", "--set=optimizer.learning_rate=0.001")
    assert result.returncode == 1 and "a0, b0 may be only cut off" in result.stderr
    check_success(group.query("forget", "a1", "a0", "b0"))
    result = group.query("fork", "a1", "--set=optimizer.learning_rate=0.001")
    assert result.returncode == 1 and "a0, b0 may be only cut off" in result.stderr
    step = group.fork("a1", {"optimizer.learning_rate": 0.001}, "--force")
    group.wait_for_step("a1", step + 3, run_count=2)


def test_stalled_side_that_holds_every_stage_forks_only_from_a_named_step(run):
    group = WorkerGroup(run, {**UNSAVED_RUN, "checkpoint.commit_every": 1})
    for name in ("a0", "a1"):
        group.start(name, name[1], "--machine", name)
    group.wait_for_step("a0", 5)
    group.kill("a1")
    wait_until(lambda: read_status(group, "a0").get("phase") == "stalled", "a0 stalls")
    result = group.query("fork", "a0", "--set=optimizer.learning_rate=0.001")
    assert result.returncode == 1 and "a1 may be only cut off" in result.stderr
