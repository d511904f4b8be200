"""`fork`, `stop`, `status` and `export` reach the right workers, and all of them."""

import json
import re
import shutil
import signal
import socket

import pytest
from disk_faults import DiskFaults
from fork_helpers import ALL_SNAPSHOTS, WorkerGroup, evaluate, read_runs
from launched_run import (ENDLESS_RUN, FIXED_STAGES, TIMEOUT_SECONDS, check_success, create_fault,
                          create_worker, run_farpipe, wait_until)

SETTINGS = {**ENDLESS_RUN, **FIXED_STAGES, **ALL_SNAPSHOTS}
NEW_RATE = {"optimizer.learning_rate": 0.001}
NEW_RATE_OPTION = "--set=optimizer.learning_rate=0.002"


def start_two_sites(run, *arguments, settings=None):
    """`arguments` are those of worker b."""
    group = WorkerGroup(run, {**SETTINGS, **(settings or {})})
    group.start("a", 0)
    group.start("b", 1, *arguments, site="west")
    for name in "ab":
        group.wait_for_step(name, 12)
    return group


def read_address(group, name):
    return (group.get_directory(name) / "address").read_text().strip()


@pytest.fixture
def closed_address():
    with socket.socket() as reserved_socket:
        reserved_socket.bind(("127.0.0.1", 0))
        yield f"127.0.0.1:{reserved_socket.getsockname()[1]}"


def test_fork_without_a_step_never_rolls_back(run):
    group = start_two_sites(run, settings={"checkpoint.snapshot_every": 100000})
    origin_step = group.fork("a", NEW_RATE)  # The only step that is mirrored.
    wait_until(lambda: "a" in group.list_holders(origin_step, 1), "the origin is mirrored")
    group.wait_for_step("a", origin_step + 10, run_count=2)
    group.kill("a", "b")
    # As if another worker had held the second copies of stage 1 since the origin.
    for path in group.get_directory("a").glob("runs/*/checkpoints/*-stage1-*"):
        if not path.name.startswith(f"step{origin_step:09}"):
            path.unlink()
    group.start("a", 0)
    wait_until(lambda: json.loads(group.query("status", "a", "--json").stdout)["phase"]
               == "stalled", "worker a has resumed the run")
    for arguments in [["--dry-run"], []]:
        result = group.query("fork", "a", NEW_RATE_OPTION, *arguments)
        assert result.returncode == 1 and "holds stage 1" in result.stderr, result.stdout
    assert len(read_runs(group.get_directory("a"))) == 2


def test_fork_through_a_waiting_worker_does_not_roll_back(run):
    group = start_two_sites(run)
    group.kill("a")  # It holds the second copy of stage 1.
    group.start("c", 0)
    with socket.create_server(("127.0.0.1", 0)) as other_server:
        group.start("a", 0, monitor_address=f"127.0.0.1:{other_server.getsockname()[1]}")
        group.wait_for_step("b", len(group.read_commits("b")) + 10)
        result = group.query("fork", "a", NEW_RATE_OPTION)
    assert result.returncode == 1 and "the last commit is unknown" in result.stderr, result.stdout


def test_fork_and_evaluate_reach_a_worker_that_accepts_no_connection(run, closed_address):
    # A state then spans several blocks of the relay.
    group = start_two_sites(run, "--advertise", closed_address,
                            settings={"model.intermediate_size": 1024})
    group.start("c", 1, "--advertise", closed_address, site="west")
    group.wait_for_step("c", len(group.read_commits("a")) + 10)
    last_step = len(group.read_commits("a"))
    result = check_success(group.query("fork", "a", NEW_RATE_OPTION))
    assert "3 workers have switched" in result.stdout
    step = int(re.search(r"at step (\d+)", result.stdout)[1])
    assert step >= last_step

    wait_until(lambda: "a" in group.list_holders(step, 1), "the origin is mirrored")
    expected = evaluate(group.get_directory("a"), "--step", step)
    (path,) = group.get_directory("a").glob(f"runs/*/checkpoints/step{step:09}-stage1-*.checkpoint")
    with path.open("r+b") as file:
        file.seek(-16, 2)
        file.write(b"not the state's.")
    assert evaluate(read_address(group, "a"), *group.secret_option, "--step", step,
                    "--data", run.directory / "val.bin") == expected


def test_commands_directly_after_a_fork_reach_every_worker(run):
    group = start_two_sites(run)
    first_step = group.fork("a", NEW_RATE)
    result = check_success(group.query("fork", "a", NEW_RATE_OPTION))
    assert "2 workers have switched" in result.stdout
    check_success(group.query("stop", "a"))
    assert group.wait_for_exit() == [3, 3]
    assert read_runs(group.get_directory("b"))[2]["fork_step"] >= first_step


def test_fork_sees_the_workers_rejoin_after_a_rollback_past_an_earlier_fork(run):
    group = start_two_sites(run)
    group.fork("a", NEW_RATE)
    result = check_success(group.query("fork", "a", NEW_RATE_OPTION, "--fork-at", 5))
    assert "rejoined" not in result.stderr


def test_fork_during_a_stop_changes_nothing(run):
    faults = DiskFaults(run.directory)
    faults.set_rules("create /checkpoints/step00000002 errno 28")  # The stop cannot save step 20.
    with faults.patch_environment():
        group = start_two_sites(run, settings={"checkpoint.commit_every": 5})

    def has_uncommitted_step():
        status = json.loads(group.query("status", "a", "--json").stdout)
        return status["last_computed"]["step"] == 19

    wait_until(has_uncommitted_step, "a step waits for its commit")
    client = run.start_process(["stop", group.get_directory("a"), *group.secret_option],
                               run.directory / "stop.log")
    wait_until(lambda: group.query("fork", "b", NEW_RATE_OPTION, "--dry-run").returncode,
               "the stop has begun")
    assert "the run is stopping" in group.query("fork", "b", NEW_RATE_OPTION).stderr
    faults.set_rules()
    assert client.wait(TIMEOUT_SECONDS) == 0
    assert group.wait_for_exit() == [3, 3]
    assert len(list(group.get_directory("b").glob("runs/*"))) == 1


def test_commands_on_a_copy_do_not_reach_the_original(run):
    group = start_two_sites(run)
    copy = run.directory / "copy"
    shutil.copytree(group.get_directory("a"), copy,
                    ignore=shutil.ignore_patterns("checkpoints", "*.copy", "*.tmp", "*.partial"))
    for arguments in [["fork", copy, NEW_RATE_OPTION], ["stop", copy]]:
        result = run_farpipe(*arguments, *group.secret_option)
        assert result.returncode == 1 and "is not the worker of" in result.stderr
    status = check_success(run_farpipe("status", copy, "--json", *group.secret_option))
    assert json.loads(status.stdout)["phase"] == "not_running"
    assert json.loads(group.query("status", "a", "--json").stdout)["forks"] == []


def test_rival_forks_are_not_mixed(run):
    group = WorkerGroup(run, {**SETTINGS, "model.layers_per_stage": [1]})
    for name, rate in [("a", 0.001), ("b", 0.003)]:
        group.start(name, 0)
        group.wait_for_step(name, 6)
        group.fork(name, {"optimizer.learning_rate": rate}, "--fork-at", 5)
        group.wait_for_step(name, 12, run_count=2)
        del group.processes[name]  # The next worker does not join it.
    addresses = ",".join(read_address(group, name) for name in "ab")
    for arguments in [["evaluate", *map(group.get_directory, "ab")],
                      ["fork", addresses, NEW_RATE_OPTION, *group.secret_option]]:
        result = run_farpipe(*arguments)
        assert result.returncode == 1 and "different runs" in result.stderr


def test_stop_fails_if_it_reaches_no_run(run):
    group = start_two_sites(run)
    group.kill("a")
    (run.directory / "train.bin").unlink()
    group.start("a", 0)
    result = group.query("stop", "a")
    assert result.returncode == 1 and "had not joined its run" in result.stderr
    assert group.processes["b"].poll() is None


def test_stop_names_a_worker_that_was_still_listed_as_reachable(run):
    group = start_two_sites(run, settings={"runtime.peer_timeout_ms": 600000})
    group.processes["b"].send_signal(signal.SIGSTOP)
    # The second request ends a wait for the paused worker's save.
    arguments = ["stop", group.get_directory("a"), *group.secret_option]
    for client in [run.start_process(arguments, run.directory / "stop.log") for _ in range(2)]:
        client.wait(TIMEOUT_SECONDS)
    assert "Worker b at" in (run.directory / "stop.log").read_text()


def test_paused_replica_does_not_block_evaluate(run):
    group = start_two_sites(run, settings={"runtime.peer_timeout_ms": 600000})
    group.start("c", 1, site="west")
    group.wait_for_step("c", len(group.read_commits("a")) + 5)
    group.processes["c"].send_signal(signal.SIGSTOP)
    result = run_farpipe("evaluate", read_address(group, "a"), *group.secret_option, "--step", 10,
                         "--data", run.directory / "val.bin")
    assert check_success(result).stderr.count("warning: worker c") == 1


def test_long_address_list_is_accepted(run):
    group = start_two_sites(run)
    addresses = ",".join([read_address(group, name) for name in "ab"] * 15)
    for command, *arguments in [["status"],
                                ["evaluate", "--step", 10, "--data", run.directory / "val.bin"],
                                ["fork", NEW_RATE_OPTION], ["stop"]]:
        check_success(run_farpipe(command, addresses, *arguments, *group.secret_option))
    assert group.wait_for_exit() == [3, 3]


def test_status_of_a_directory_fails_with_a_wrong_secret(run):
    group = start_two_sites(run)
    shutil.copy(run.config_path, run.output_directory / "resolved_config.toml")
    group.secret_option[1].write_text("another secret of enough characters")
    result = run_farpipe("status", run.output_directory, *group.secret_option)
    assert result.returncode == 1 and "secret" in result.stderr


def test_address_list_answers_from_the_leading_half(run, closed_address):
    group = WorkerGroup(run, {**SETTINGS, "model.layers_per_stage": [1]})
    group.start("a", 0)
    group.start("b", 0, site="west")
    group.wait_for_step("b", len(group.read_commits("a")) + 12)
    check_success(group.query("stop", "a"))
    group.wait_for_exit()
    # No connection between the workers passes this proxy.
    group.start("b", 0, "--proxy", closed_address, site="west")
    faults = DiskFaults(run.directory)
    faults.set_rules("sync /checkpoints/ delay 200")
    with faults.patch_environment():
        group.start("a", 0, "--proxy", closed_address)
    group.wait_for_step("a", len(group.read_commits("a")) + 3)
    wait_until(lambda: len(group.read_commits("b")) > len(group.read_commits("a")) + 100,
               "b is ahead")
    expected_step = len(group.read_commits("b"))
    target = [",".join(read_address(group, name) for name in "ab"), *group.secret_option]
    status = json.loads(check_success(run_farpipe("status", *target, "--json")).stdout)
    assert status["last_commit"]["step"] >= expected_step
    assert evaluate(*target, "--data", run.directory / "val.bin")["step"] >= expected_step


def test_address_list_answers_from_a_leading_minority(run):
    workers = [create_worker("a", 0), create_worker("b", 0), create_worker("c", 0, "west")]
    run.configure(workers, {**ENDLESS_RUN, "model.layers_per_stage": [1]},
                  [create_fault("partition", "east", after_step=10),
                   create_fault("slow_disk", "east", after_step=10, delay_seconds=0.1)])
    launcher = run.start_launch()
    run.wait_for_step(10, launcher)

    def fetch_committed_step(*names):
        addresses = [(run.get_worker_directory(name) / "address").read_text().strip()
                     for name in names]
        result = run_farpipe("status", ",".join(addresses), "--json",
                             "--secret-file", run.output_directory / "secret")
        commit = json.loads(check_success(result).stdout)["last_commit"]
        return commit["step"] if commit else 0

    wait_until(lambda: 15 < fetch_committed_step("a") < len(run.read_commits()) - 100,
               "both sides advance, and c is ahead")
    lagging_step = fetch_committed_step("a")
    wait_until(lambda: fetch_committed_step("a") > lagging_step, "a is not overdue")
    expected_step = len(run.read_commits())
    assert fetch_committed_step("a", "c") >= expected_step
