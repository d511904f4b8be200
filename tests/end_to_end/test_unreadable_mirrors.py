"""M520: a copy that has been written, but cannot be read, is no mirror."""

import re

import pytest
from fork_helpers import ALL_SNAPSHOTS
from launched_run import ENDLESS_RUN, TIMEOUT_SECONDS, wait_until
from test_end_evidence import (PINNED_STEP, WORKERS, forked_machines,  # noqa: F401
                               list_pinned_paths)
from test_mirroring import machines  # noqa: F401


def wait_for_disk_error(cluster, name):
    cluster.wait_for_status("a0", lambda status: status["phase"] == "mirroring"
                            and f"{name} cannot store" in status["waiting_for"])


@pytest.mark.parametrize("step", [5, 12])
def test_run_waits_for_a_site_that_cannot_read_a_retained_step(machines, step):  # noqa: F811
    machines.configure({"training.steps": 12})
    machines.faults.set_rules(f"read b1/checkpoints/step{step:09} errno 5")
    machines.start_workers("a0", "a1", "b1")
    wait_for_disk_error(machines, "b1")
    machines.faults.set_rules()
    machines.wait_for_exits()
    machines.export_step(["b1"], step)


def test_run_in_one_site_waits_for_a_machine_that_cannot_read_a_snapshot(machines):  # noqa: F811
    """S531."""
    machines.configure({"training.steps": 12})
    machines.faults.set_rules(f"read a1/checkpoints/step{5:09} errno 5")
    machines.start_workers("a0", "a1")
    wait_for_disk_error(machines, "a1")
    machines.wait_for_status("a0", lambda status: "the retained steps" in status["waiting_for"])
    machines.faults.set_rules()
    machines.wait_for_exits()
    machines.export_step(["a1"], 5)


def test_status_names_a_disk_that_cannot_read_an_abandoned_pin(run, forked_machines):  # noqa: F811
    for path in list_pinned_paths(run, ["b1", "b1x"]):
        path.unlink()
    forked_machines.faults.set_rules(*(
        f"read {name}/checkpoints/step{PINNED_STEP:09} errno 5" for name in ("b1", "b1x")))
    forked_machines.start_workers(*WORKERS)
    forked_machines.wait_for_status("a0", lambda status: "cannot store" in status["waiting_for"])
    forked_machines.faults.set_rules()
    forked_machines.wait_for_exits()
    forked_machines.export_step(["b1", "b1x"], PINNED_STEP, "--run", 0)


def test_drain_is_incomplete_while_its_recipient_cannot_read_a_snapshot(machines):  # noqa: F811
    """M523."""
    machines.run.configure([], {**ENDLESS_RUN, **ALL_SNAPSHOTS, "model.layers_per_stage": [1],
                                "runtime.grace_period_ms": 12000})
    machines.faults.set_rules(f"read a0x/checkpoints/step{5:09} errno 5")
    machines.start_workers("a0")
    machines.wait_for_step("a0", 10)
    machines.start_workers("a0x")
    machines.wait_for_step("a0x", 10)
    recipient_log = machines.run.directory / "a0x.log"
    wait_until(lambda: re.search(rf"cannot read .*step{5:09}", recipient_log.read_text()),
               "a0x has failed to read step 5")
    machines.processes["a0"].terminate()
    machines.processes["a0"].wait(TIMEOUT_SECONDS)
    last_line = (machines.run.directory / "a0.log").read_text().splitlines()[-1]
    assert "Keep this state directory" in last_line, last_line
