"""Prometheus metrics, TensorBoard files, `status` and the alerts of `launch`."""

import contextlib
import http.client
import json
import os
import pathlib
import re
import resource
import signal
import socket
import subprocess

import pytest
from launched_run import (ENDLESS_RUN, FIXED_STAGES, TIMEOUT_SECONDS, check_success, create_fault,
                          create_workers, run_farpipe, wait_for_monitor, wait_until, write_secret)
from prometheus_client.parser import text_string_to_metric_families

PEER_PYTHON = os.environ.get("FARPIPE_PEER_PYTHON")


def fetch_page(address, path, headers=None):
    connection = http.client.HTTPConnection(address, timeout=TIMEOUT_SECONDS)
    connection.request("GET", path, headers=headers or {})
    with connection.getresponse() as response:
        return response.status, response.read().decode()


def fetch_samples(address):
    """Returns Prometheus samples by name; none while no worker answers."""
    status, text = fetch_page(address, "/metrics")
    families = text_string_to_metric_families(text if status == 200 else "")
    return {family.samples[0].name: family.samples for family in families}


def test_launch_and_worker_serve_prometheus_metrics(run):
    run.configure(create_workers([1, 1, 1]), ENDLESS_RUN)
    launch = run.start_launch()
    run.wait_for_step(3, launch)
    run.start_worker("manual", 1)
    for log_path in [run.log_path, run.directory / "manual.log"]:
        address = wait_for_monitor(log_path)

        def fetch_complete_samples():
            samples = fetch_samples(address)
            return (len(samples.get("farpipe_compression_ratio", [])) == 4
                    and len(samples["farpipe_worker_state"]) == 4
                    and {"farpipe_validation_loss",
                         "farpipe_stage_orthogonality_error"} <= samples.keys()
                    and samples)

        samples = wait_until(fetch_complete_samples, "the metrics cover every worker")
        step = int(samples["farpipe_committed_step"][0].value)
        run.wait_for_step(step, launch)
        assert samples["farpipe_loss"][0].value == run.read_commits()[step - 1]["loss"]
        assert samples["farpipe_tokens_seen"][0].value == step * 6 * 16
        assert samples["farpipe_epochs"][0].value == pytest.approx(step * 6 * 16 / 20000, rel=0.01)
        assert samples["farpipe_learning_rate"][0].value > 0
        assert all(sample.value < 1e-6 for sample in samples["farpipe_stage_orthogonality_error"])
        assert fetch_page(address, "/../secret")[0] == 404
        assert fetch_page(address, "/status.json", {"Host": "rebound.example"})[0] == 403


def test_audited_tasks_do_not_raise_the_compression_ratio(run):
    run.configure(create_workers([2, 2, 2]),
                  {**ENDLESS_RUN, **FIXED_STAGES, "training.microbatches": 4})
    run.wait_for_step(40, run.start_launch())
    status = run.wait_for_status(lambda status: sum(
        bool(worker["sent_bytes"]) for worker in status["workers"]) == 6, "all have reported")
    sent_bytes = sum(worker["sent_bytes"].get("central", {}).get(kind, 0)
                     for worker in status["workers"] if worker["stage"] == 0
                     for kind in ["activation", "codec"])
    # The counters are older than the commit, and two later steps may be in progress.
    token_count = (status["last_commit"]["step"] + 3) * 4 * 16
    assert 0 < status["boundaries"][0]["forward_ratio"] <= 1.02 * 2 * 32 * token_count / sent_bytes


def test_launch_prints_an_alert_and_its_end(run):
    run.configure(create_workers([2, 1, 1]), ENDLESS_RUN,
                  [create_fault("pause", "s0b", after_step=3)])
    run.start_launch()
    wait_until(lambda: re.search("warning: worker s0b at .* is unreachable",
                                 run.log_path.read_text()), "the alert is printed")
    run.end_pause("s0b")
    wait_until(lambda: "resolved: worker_unreachable of s0b" in run.log_path.read_text(),
               "its end is printed")


def test_workers_of_a_paused_launcher_are_unresponsive(run):
    run.configure(create_workers([1, 1, 1]), ENDLESS_RUN)
    launch = run.start_launch()
    run.wait_for_step(3, launch)
    launch.send_signal(signal.SIGSTOP)
    for name in ["s0a", "s1a", "s2a"]:  # They would block at their second commit from now.
        os.kill(run.read_pid(name), signal.SIGSTOP)
    status = run.read_status()
    assert (status["phase"], status["health"]) == ("unresponsive", "error")
    assert status["last_commit"]["step"] >= 3


def test_stop_names_only_the_worker_that_it_missed(run):
    run.configure(create_workers([2, 2, 2]), ENDLESS_RUN,
                  [create_fault("remove", "s1b", after_step=3)])
    run.start_launch()
    run.wait_for_fault(0)
    run.wait_for_status(lambda status: [worker["state"] == "unreachable" for worker in
                                        status["workers"]] == [False] * 3 + [True] + [False] * 2,
                        "one worker is missing")
    output = check_success(run_farpipe("stop", run.output_directory)).stdout
    assert re.findall(r"Worker (\w+) at", output) == ["s1b"]


def test_stop_ends_both_sides_of_a_partition(run):
    # A stage is paused until every worker has joined, since three workers can reach step 3 alone.
    last_stage = ["s2a", "s2b", "s2c"]
    run.configure(create_workers([3, 3, 3], spread=True), {**ENDLESS_RUN, **FIXED_STAGES},
                  [create_fault("pause", *last_stage, after_step=0),
                   create_fault("partition", "east", after_step=3)])
    launch = run.start_launch()
    run.wait_for_status(lambda status: len(status["workers"]) >= 6, "two stages have joined")
    first_stage_pids = [run.read_pid(name) for name in ["s0a", "s0b", "s0c"]]
    for pid in first_stage_pids:
        os.kill(pid, signal.SIGSTOP)
    run.end_pause(*last_stage)
    run.wait_for_status(lambda status: len(status["workers"]) == 9, "all workers have joined")
    for pid in first_stage_pids:
        os.kill(pid, signal.SIGCONT)
    run.wait_for_fault(1)
    # The output directory would give the status of east whenever that side is ahead.
    arguments = ["status", run.get_worker_directory("s0b"), "--secret-file",
                 run.output_directory / "secret"]
    wait_until(lambda: "site east is cut off" in run_farpipe(*arguments).stdout, "it is cut")
    assert "unreachable" not in check_success(run_farpipe("stop", run.output_directory)).stdout
    assert launch.wait(TIMEOUT_SECONDS) == 0


def test_idle_connections_leave_descriptors_for_saving(run):
    run.configure(create_workers([1]), {**ENDLESS_RUN, "model.layers_per_stage": [1]})
    secret_path = run.directory / "secret"
    write_secret(secret_path)
    worker = run.start_worker("a", 0, join=[""], secret_path=secret_path)
    log_path = run.directory / "a.log"
    monitor_address = wait_for_monitor(log_path)
    resource.prlimit(worker.pid, resource.RLIMIT_NOFILE, (128, 128))
    worker_address = re.search(r"reachable at (\S+)", log_path.read_text())[1]
    with contextlib.ExitStack() as connections:
        for address in [worker_address, monitor_address] * 200:
            connections.enter_context(
                socket.create_connection(("127.0.0.1", int(address.split(":")[1]))))
        line_count = log_path.read_text().count("\nstep ")
        wait_until(lambda: log_path.read_text().count("\nstep ") > line_count + 20, "steps commit")
        assert fetch_samples(monitor_address)["farpipe_healthy"]
    assert "open files" not in log_path.read_text()


def test_version_names_the_build():
    assert re.fullmatch(r"\d+\.\d+\.\d+\+[0-9a-f]{12}\n", run_farpipe("--version").stdout)


def test_launch_refuses_a_model_that_exceeds_the_memory(run):
    run.configure(create_workers([1, 1, 1]), {
        "model.hidden_size": 16384, "model.intermediate_size": 65536,
        "model.num_attention_heads": 128, "model.layers_per_stage": [200] * 3})
    assert run.launch() == 1
    assert "MiB of memory" in run.log_path.read_text()
    assert not run.output_directory.exists()


@pytest.mark.skipif(not PEER_PYTHON, reason="TensorBoard needs FARPIPE_PEER_PYTHON")
def test_tensorboard_reads_every_step_of_a_resumed_run(run):
    run.configure(create_workers([1, 1, 1]), {"training.steps": 140},  # Past one varint byte.
                  [create_fault("pause", "central", after_step=5)])
    launch = run.start_launch()
    run.wait_for_fault(0)
    launch.terminate()
    launch.wait(TIMEOUT_SECONDS)
    assert run.launch() == 0
    scalars = json.loads(subprocess.check_output(
        [PEER_PYTHON, pathlib.Path(__file__).with_name("tensorboard_client.py"),
         run.output_directory / "tensorboard"]))
    for tag, key in [("loss/training", "loss"), ("loss/validation", "validation_loss")]:
        assert scalars[tag] == [[commit["step"], pytest.approx(commit[key])]
                                for commit in run.read_commits() if key in commit]
    assert {"run/tokens_per_second", "orthogonality_error/stage_1"} <= scalars.keys()
