"""The status page in Chromium, Prometheus metrics and TensorBoard files."""

import http.client
import json
import os
import pathlib
import re
import shutil
import subprocess

import pytest
from launched_run import (ENDLESS_RUN, FIXED_STAGES, TIMEOUT_SECONDS, create_fault, create_workers,
                          wait_until)
from prometheus_client.parser import text_string_to_metric_families
from selenium import webdriver
from selenium.webdriver.chrome.service import Service

PEER_PYTHON = os.environ.get("FARPIPE_PEER_PYTHON")


def wait_for_monitor(log_path):
    """Returns HOST:PORT."""
    return wait_until(lambda: re.search(r"Status page: http://(127\.0\.0\.1:\d+)/",
                                        log_path.read_text()), "the monitor listens")[1]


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


@pytest.fixture
def browser(tmp_path):
    options = webdriver.ChromeOptions()
    options.binary_location = shutil.which("chromium")
    for flag in ["headless", "disable-gpu", "disable-quic", "no-first-run", "disable-sync",
                 "disable-background-networking", "disable-component-update",
                 f"user-data-dir={tmp_path / 'browser'}", *["no-sandbox"] * (os.geteuid() == 0)]:
        options.add_argument(f"--{flag}")
    with webdriver.Chrome(service=Service(shutil.which("chromedriver")), options=options) as driver:
        yield driver


def read_texts(browser, selector):
    """One script call, because the page replaces its elements every second."""
    return browser.execute_script(
        "return [...document.querySelectorAll(arguments[0])].map(element => element.textContent)",
        selector)


def test_page_follows_a_run_through_a_stall_to_its_end(run, browser):
    run.configure(create_workers([2, 1, 1]), {**ENDLESS_RUN, **FIXED_STAGES})
    launch = run.start_launch("--no-restart")
    browser.get(f"http://{wait_for_monitor(run.log_path)}/")
    wait_until(lambda: len(read_texts(browser, ".worker")) == 4
               and len(read_texts(browser, "polyline")) == 2
               and "east → central" in read_texts(browser, "#links td")
               and "×" in read_texts(browser, "#boundaries")[0]
               and read_texts(browser, "#phase") == ["training"], "the page is complete")

    os.kill(run.read_pid("s1a"), 9)
    wait_until(lambda: read_texts(browser, "#phase") == ["stalled"]
               and read_texts(browser, ".worker.unreachable b") == ["s1a"]
               and "stage 1" in read_texts(browser, "#waiting-for")[0], "it shows a stall")
    assert [entry for entry in browser.get_log("browser") if entry["source"] != "network"] == []

    launch.terminate()
    wait_until(lambda: read_texts(browser, "#phase") == ["offline"], "the page notices the end")


def test_page_marks_a_straggler_and_shows_errors_as_text(run, browser):
    run.configure(create_workers([2]), {**ENDLESS_RUN, "model.layers_per_stage": [1]})
    run.start_launch()
    address = wait_for_monitor(run.log_path)
    status = run.wait_for_status(lambda status: len(status["workers"]) == 2, "both have joined")
    markup = "<img src=x> & <b>bold</b>"
    status["workers"][0].update(state="computing", microbatch_seconds=0.3)
    status["workers"][1].update(state="computing", microbatch_seconds=1.0, error=markup)
    browser.get(f"http://{address}/")
    slow_text, error_text = browser.execute_script(
        "renderPipeline(arguments[0]); return ['.straggler', '#errors'].map("
        "selector => document.querySelector(selector).textContent)", status)
    assert slow_text.startswith("s0b30% speedstraggler")
    assert error_text.endswith(markup)

    status["workers"] += [{**status["workers"][0], "name": f"w{index}"} for index in range(98)]
    assert browser.execute_script(
        "renderPipeline(arguments[0]); return ['.marker', '.marker.straggler', '.worker.straggler']"
        ".map(selector => document.querySelectorAll(selector).length)", status) == [100, 1, 1]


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
                    and {"farpipe_loss", "farpipe_stage_orthogonality_error"} <= samples.keys()
                    and samples)

        samples = wait_until(fetch_complete_samples, "the metrics cover every worker")
        step = int(samples["farpipe_committed_step"][0].value)
        run.wait_for_step(step, launch)
        assert samples["farpipe_loss"][0].value == run.read_commits()[step - 1]["loss"]
        assert all(sample.value < 1e-6 for sample in samples["farpipe_stage_orthogonality_error"])
        assert fetch_page(address, "/../secret")[0] == 404
        assert fetch_page(address, "/status.json", {"Host": "rebound.example"})[0] == 403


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
