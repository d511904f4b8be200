"""--join addresses that are away, change their machine, or are named by many workers."""

import pathlib
import subprocess
import time

from launched_run import ENDLESS_RUN, TIMEOUT_SECONDS, wait_until
from worker_cluster import FixedAddressGroup


def test_empty_workers_start_no_run_while_a_join_address_is_away(run):
    """Observes them for the harness's timeout, so a slow machine cannot hide a start."""
    group = FixedAddressGroup(run, ENDLESS_RUN, "abc")
    stages = {"b": 0, "c": 1}
    group.start_workers(stages, join="abc")
    advice = f"no new run starts until there is an answer from {group.get_address('a')},"
    group.wait_for_log("b", advice)
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while time.monotonic() < deadline:
        assert "Joined run" not in group.read_log("b")
        time.sleep(0.1)
    group.wait_for_status("c", lambda status: advice in status["waiting_for"], "c names a")
    assert not any(group.get_directory(name).exists() for name in stages)

    for name, stage in stages.items():
        group.kill(name)
        group.start(name, stage, join="bc")
    group.wait_for_step("b", 1)


def test_a_join_address_that_has_led_to_the_worker_itself_is_dialled_again(run):
    """Worker b dials only itself, so the two meet only through the host name."""
    group = FixedAddressGroup(run, ENDLESS_RUN, "ab")
    library_path, moved_path = run.directory / "changing_address.so", run.directory / "moved"
    subprocess.run(["cc", "-shared", "-fPIC", "-o", library_path,
                    pathlib.Path(__file__).with_name("changing_address.c")], check=True)
    port = group.get_address("a").split(":")[1]
    for stage, (name, join_host) in enumerate({"a": "peer", "b": "127.0.0.3"}.items()):
        run.start_worker(name, stage, "--listen", f"127.0.0.{2 + stage}:{port}", "--monitor", "off",
                         join=[f"{join_host}:{port}"], secret_path=run.directory / "secret",
                         environment={"LD_PRELOAD": str(library_path),
                                      "MOVED_PATH": str(moved_path)})
    wait_until(lambda: "Joined run" in (run.directory / "a.log").read_text(), "a has met itself")
    moved_path.touch()
    group.wait_for_step("b", 1)


def test_joiners_wait_at_each_other_for_a_late_address(run):
    """More than 12 crowd the address that is up, so it refers the others to those."""
    names = [f"w{index}" for index in range(16)]
    group = FixedAddressGroup(run, ENDLESS_RUN, "ab")
    group.start("a", 0, join="ab")
    for index, name in enumerate(names):
        group.start(name, index % 2, join="ab")
    for name in names:
        group.wait_for_log(name, f"until there is an answer from {group.get_address('b')},")
    group.start("b", 1, join="ab")
    for name in names:
        group.wait_for_step(name, 1)
