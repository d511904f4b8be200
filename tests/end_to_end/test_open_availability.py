"""Expected failures for open bugs of exclusions and restarts. journal/bugs.md lists the bugs."""

import json
import shutil

from fork_helpers import WorkerGroup, train, train_commits
from launched_run import ENDLESS_RUN, FIXED_STAGES, check_success, run_farpipe, wait_until
from test_hardware_faults import preload_hardware_fault


def start_group_with_excluded_worker(run):
    """Returns when s1b has exited because of its exclusion."""
    group = WorkerGroup(run, {
        "model.layers_per_stage": [1, 1, 1], "training.microbatches": 16,
        "compression.quantizer": "transform", "runtime.audit_every": 0, **ENDLESS_RUN,
        **FIXED_STAGES})
    with preload_hardware_fault(run, "accumulator"):
        for name in ("s0a", "s1a", "s1b", "s2a"):
            group.start(name, name[1])
    for name in ("s1a", "s1b"):
        wait_until(lambda: run.read_events(name, "add"), f"{name} has computed a microbatch")
        group.wait_for_step(name, 5)
    (run.directory / "fault_switch").touch()
    assert group.wait_for_exit(["s1b"]) == [1]
    assert "s1b is excluded" in (run.directory / "s1b.log").read_text()
    # The disk jobs of these commits follow the one that saves the exclusion.
    group.wait_for_step("s0a", len(group.read_commits("s0a")) + 10)
    return group


def test_healthy_replacement_may_have_the_name_of_an_excluded_worker(run):
    group = start_group_with_excluded_worker(run)
    shutil.rmtree(group.get_directory("s1b"))
    group.start("s1b", 1, is_refused=True)
    process = group.processes["s1b"]
    wait_until(lambda: process.poll() is not None or run.read_events("s1b", "add"),
               "the replacement computes a microbatch or exits")
    assert process.poll() is None


def test_exclusion_survives_temporarily_unreadable_metadata(run, faults):
    def restart_and_list_exclusions():
        def read_stalled_status():
            result = group.query("status", "s0a", "--json")
            status = json.loads(result.stdout) if result.returncode == 0 else {}
            return status.get("phase") == "stalled" and status

        group.kill(*group.processes)
        group.start("s0a", 0)
        status = wait_until(read_stalled_status, "s0a has resumed the run")
        return [worker["name"] for worker in status["workers"] if worker["state"] == "excluded"]

    group = start_group_with_excluded_worker(run)
    assert restart_and_list_exclusions() == ["s1b"]
    faults.set_rules("read s0a/metadata errno 5")
    restart_and_list_exclusions()
    faults.set_rules()
    excluded_names = restart_and_list_exclusions()
    assert excluded_names == ["s1b"]


def test_train_resumes_with_a_damaged_initial_weights_digest_and_no_backup(run):
    run.configure([])
    train_commits(run, "source")
    check_success(run_farpipe("export", run.directory / "source", "--output",
                              run.directory / "initial"))
    run.configure([], {"data.initial_weights": "initial"})
    train_commits(run)
    shutil.rmtree(run.directory / "initial")  # Only run.json then has their digest.
    for path in list(run.directory.glob("train/**/record*.json")):  # Release 0.3.0 wrote none.
        path.unlink()
    path = shutil.copytree(run.directory / "train", run.directory / "damaged") / "run.json"
    check_success(train(run))
    content = bytearray(path.read_bytes())
    prefix = b'initial_weights = \\"'
    content[content.index(prefix) + len(prefix)] ^= 1
    path.write_bytes(content)
    result = train(run, "damaged")
    assert result.returncode == 0, result.stderr
