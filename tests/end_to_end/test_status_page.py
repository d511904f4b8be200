"""The status page in Chromium."""

import itertools
import os
import shutil
import signal

import pytest
from launched_run import (ENDLESS_RUN, FIXED_STAGES, TIMEOUT_SECONDS, check_success, create_fault,
                          create_workers, run_farpipe, wait_for_monitor, wait_until)
from members import wait_for_members

webdriver = pytest.importorskip("selenium.webdriver")
pytestmark = pytest.mark.skipif(not (shutil.which("chromium") and shutil.which("chromedriver")),
                                reason="the page's tests need chromium and chromedriver")


@pytest.fixture
def browser(tmp_path):
    options = webdriver.ChromeOptions()
    options.binary_location = shutil.which("chromium")
    for flag in ["headless", "disable-gpu", "disable-quic", "no-first-run", "disable-sync",
                 "disable-background-networking", "disable-component-update",
                 f"user-data-dir={tmp_path / 'browser'}", *["no-sandbox"] * (os.geteuid() == 0)]:
        options.add_argument(f"--{flag}")
    service = webdriver.chrome.service.Service(shutil.which("chromedriver"))
    with webdriver.Chrome(service=service, options=options) as driver:
        yield driver


def read_texts(browser, selector):
    """One script call, because the page replaces its elements every second."""
    return browser.execute_script(
        "return [...document.querySelectorAll(arguments[0])].map(element => element.textContent)",
        selector)


def wait_for_texts(browser, selector, expected_texts):
    wait_until(lambda: read_texts(browser, selector) == expected_texts,
               f"{selector} shows {expected_texts}")


def open_page(run, browser, *arguments):
    launch = run.start_launch(*arguments)
    browser.get(f"http://{wait_for_monitor(run.log_path)}/")
    return launch


def test_page_follows_a_run_through_a_stall_to_its_stop(run, browser):
    run.configure(create_workers([2, 1, 1]), {**ENDLESS_RUN, **FIXED_STAGES})
    open_page(run, browser, "--no-restart")
    wait_until(lambda: len(read_texts(browser, ".worker")) == 4
               and len(read_texts(browser, "polyline")) == 2
               and "east → central" in read_texts(browser, "#links td")
               and "×" in read_texts(browser, "#boundaries")[0]
               and read_texts(browser, "#phase") == ["training"], "the page is complete")

    os.kill(run.read_pid("s1a"), signal.SIGKILL)
    wait_until(lambda: read_texts(browser, "#phase") == ["stalled"]
               and read_texts(browser, ".worker.unreachable b") == ["s1a"]
               and "Connection refused" in read_texts(browser, "#alerts")[0], "it shows a stall")
    alerts = read_texts(browser, "#alerts")[0]
    assert "start a new worker" in alerts and "proxy" not in alerts
    assert {"Tokens per second0", "Time left–"} <= set(read_texts(browser, ".tile"))
    assert [entry for entry in browser.get_log("browser") if entry["source"] != "network"] == []

    check_success(run_farpipe("stop", run.output_directory))
    wait_for_texts(browser, "#phase", ["stopped"])
    assert f"after step {len(run.read_commits())}." in read_texts(browser, "#waiting-for")[0]


def test_page_shows_the_final_figures_of_a_finished_run(run, browser):
    run.configure(create_workers([1, 1, 1]), FIXED_STAGES,
                  [create_fault("pause", "s1a", after_step=5)])
    launch = open_page(run, browser)
    wait_for_texts(browser, "#phase", ["stalled"])
    run.end_pause("s1a")
    assert launch.wait(TIMEOUT_SECONDS) == 0
    wait_for_texts(browser, "#phase", ["finished"])
    commit = run.read_commits()[-1]
    assert read_texts(browser, ".tile b")[:3] == [
        "30 / 30", f"{commit['loss']:.4f}", f"{commit['validation_loss']:.4f}"]


@pytest.mark.parametrize("replica_count", [2, 3])  # With 3, the first site advances too.
def test_page_shows_the_side_that_advances_and_then_a_lost_launcher(run, browser, replica_count):
    run.configure(create_workers([3, replica_count, 3], spread=True),
                  {**ENDLESS_RUN, **FIXED_STAGES},
                  [create_fault("partition", "east", after_step=3)])
    launch = open_page(run, browser)
    wait_for_texts(browser, ".site.cut h3", ["east · cut off"])
    wait_for_texts(browser, "#phase", ["degraded"])
    wait_until(lambda: read_texts(browser, "#links .cut td:first-child") == [
        "central → east", "east → central", "east → west", "west → east"], "the links are marked")
    assert run.read_status()["phase"] == "training"
    launch.kill()
    wait_for_texts(browser, "#phase", ["unreachable"])


def test_page_marks_a_dead_link_while_it_is_relayed(run, browser):
    run.configure(create_workers([1, 1, 1]), {**ENDLESS_RUN, **FIXED_STAGES},
                  [create_fault("partition", "east", peers=["central"], after_step=3)])
    open_page(run, browser)
    wait_for_texts(browser, "#links .relayed td:first-child", ["central → east", "east → central"])
    wait_for_texts(browser, "#phase", ["degraded"])
    alert, = run.wait_for_status(lambda status: len(status["alerts"]) == 1, "one is left")["alerts"]
    assert (alert["kind"], alert["subject"]) == ("link_relayed", "central,east")


def test_page_marks_a_full_disk_and_a_lone_straggler(run, browser):
    run.configure(create_workers([2, 1, 1]),
                  {**ENDLESS_RUN, **FIXED_STAGES, "model.hidden_size": 128,
                   "model.intermediate_size": 512, "training.sequence_length": 128},
                  [create_fault("fill_disk", "s0b", after_step=3),
                   create_fault("set_speed", "s2a", speed=0.05, after_step=40, after_seconds=5)])
    open_page(run, browser)
    wait_for_texts(browser, ".worker.disk_error b", ["s0b"])
    wait_for_texts(browser, "#phase", ["degraded"])
    wait_until(lambda: "s2a" in read_texts(browser, ".worker.straggler b"), "it is marked")


def test_every_open_page_shows_a_fork_and_the_stop(run, browser):
    run.configure(create_workers([1, 1, 1]), {**ENDLESS_RUN, **FIXED_STAGES})
    launch = open_page(run, browser)
    url = browser.current_url
    for _ in range(2):
        browser.switch_to.new_window("window")
        browser.get(url)
    run.wait_for_step(10, launch)
    check_success(run_farpipe("fork", run.output_directory, "--set", "training.microbatches=12"))
    wait_until(lambda: len(read_texts(browser, "#loss-chart .fork")) == 1, "the fork is marked")
    assert read_texts(browser, "#forks li")[0].endswith(": training.microbatches = 12")
    for handle in browser.window_handles:
        browser.switch_to.window(handle)
        wait_for_texts(browser, "#phase", ["training"])
    check_success(run_farpipe("stop", run.output_directory))
    for handle in browser.window_handles:
        browser.switch_to.window(handle)
        wait_for_texts(browser, "#phase", ["stopped"])


def test_page_claims_no_live_worker_once_nothing_answers(run, browser):
    run.configure(create_workers([1, 1, 1]), {**ENDLESS_RUN, **FIXED_STAGES})
    launch = open_page(run, browser)
    wait_until(lambda: "Workers up3 / 3" in read_texts(browser, ".tile"), "all have joined")
    launch.kill()
    wait_for_texts(browser, "#phase", ["unreachable"])
    assert {"Workers up–", "Tokens per second–", "Time left–"} <= set(read_texts(browser, ".tile"))
    assert read_texts(browser, ".worker .state") == ["unknown"] * 3


def test_bottleneck_follows_a_lasting_change_but_not_noise(run, browser):
    run.configure(create_workers([1, 1, 1]), ENDLESS_RUN)
    open_page(run, browser)
    samples = [[0.8, 0.7], [0.65, 0.9], [0.9, 0.65]] * 20 + [[0.5, 0.95]] * 30 + [[0.2, 0.3]] * 30
    marks = browser.execute_script("""
        const meter = new BottleneckMeter();
        return arguments[0].map(([first, second], index) => {
          meter.addUses(new Map([["first", first], ["second", second]]), 1000 * index);
          return meter.getBottleneck();
        });""", samples)
    assert [mark for mark, _ in itertools.groupby(marks)] == ["first", "second", None]


def test_page_renders_given_states(run, browser):
    run.configure(create_workers([2, 1, 1]), {**ENDLESS_RUN, **FIXED_STAGES})
    open_page(run, browser)
    status = wait_for_members(run, 4, lambda status: status["tokens_per_second"])
    wait_until(lambda: read_texts(browser, ".worker"), "the page is complete")
    browser.execute_script("timer.terminate()")
    status["step_seconds"] = 10
    for worker in status["workers"]:
        worker.update(relative_speed=1, hosted_stages=[worker["stage"]], replicas=[
            {"stage": worker["stage"], "assigned_microbatches": 2, "microbatch_seconds": 1}])

    def render(selector, link_mbit_per_second=0):
        return browser.execute_script("""
            const [status, selector, rate] = arguments;
            renderPage(status, {loss: [], validation_loss: [], tokens_per_second: [],
              links: [{sites: ["east", "central"], mbit_per_second: 10}]},
              {addStatus() {}, computeRates: source => ({sum: source === "east" ? rate : 0})});
            return [...document.querySelectorAll(selector)].map(element => element.textContent);
            """, status, selector, link_mbit_per_second)

    assert render(".bottleneck") == []
    assert [text[:24] for text in render(".bottleneck", 9.9)] == ["east → centralbottleneck"]
    status["workers"][3]["replicas"][0]["microbatch_seconds"] = 4.5
    assert render(".bottleneck", 3) == ["Stage 2 · bottleneck90% busy"]

    status["boundaries"][0].update(target_ratio=8, forward_ratio=8.1, backward_ratio=8.0)
    status["boundaries"][1].update(target_ratio=8, forward_ratio=8.1, backward_ratio=5.0)
    assert render("#boundaries td:nth-child(2)") == ["ok", "below target"]

    markup = "<img src=x> & <b>bold</b>"
    kinds = ["worker_unreachable"] * 6 + ["worker_error"] + ["straggler"] * 9
    status["alerts"] = [{"kind": kind, "subject": f"w{index}", "severity": "warning",
                         "message": f"{markup} {kind}", "advice": ""}
                        for index, kind in enumerate(kinds)]
    assert render("#alerts b") == [
        f"{markup} worker_unreachable. Likewise 5 more: w1, w2, w3, w4, w5.",
        f"{markup} worker_error.",
        f"{markup} straggler. Likewise 8 more: w8, w9, w10, w11, w12, w13, w14, w15."]

    status["workers"][2]["hosted_stages"] = [1, 2]
    assert render(".guest b") == ["s1a"]
    status["workers"] += [{**status["workers"][0], "name": f"w{index}"} for index in range(98)]
    status["workers"][50]["relative_speed"] = 0.3
    assert len(render(".marker")) >= 100
    assert [text[:12] for text in render(".worker.straggler")] == ["w4630% speed"]

    browser.set_window_size(390, 800)
    offsets = set()
    for status["waiting_for"] in ["", "stage 0 is waiting for microbatches " * 9]:
        render("main")
        offsets.add(browser.execute_script("return document.querySelector('main').offsetTop"))
    assert len(offsets) == 1
