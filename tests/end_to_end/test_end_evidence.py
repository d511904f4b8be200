"""The end of a run covers abandoned pins, damaged copies and misspelled sites."""

import configparser
import json
import pathlib
import shutil

import pytest
from fork_helpers import fork_directory
from launched_run import FIXED_STAGES, check_success, create_workers, run_farpipe
from run_layout import list_checkpoint_paths
from test_mirroring import UNMIRRORED_EXIT_STATUS, machines  # noqa: F401

# Step 9 is the last one of the first run, and a fork at step 5 abandons it.
PINNED_STEP = 9
WORKERS = ["a0", "a0x", "b1", "b1x"]


def flip_bit(path):
    content = bytearray(path.read_bytes())
    content[-9] ^= 1
    path.write_bytes(content)


def list_pinned_paths(run, names, stage="*"):
    return [path for name in names for path in run.get_worker_directory(name).glob(
        f"runs/0-*/checkpoints/step{PINNED_STEP:09}-stage{stage}-*.checkpoint")]


@pytest.fixture
def forked_machines(run, machines):  # noqa: F811
    """Stopped workers of a finished fork, with an abandoned pin in both sites."""
    machines.configure({"training.steps": PINNED_STEP})
    machines.start_workers(*WORKERS)
    machines.wait_for_exits()
    directories = list(map(run.get_worker_directory, WORKERS))
    check_success(run_farpipe("pin", *directories, "--step", PINNED_STEP))
    machines.start_workers(*WORKERS, options=["--paused"])
    machines.wait_for_status("a0", lambda status: [
        worker["state"] for worker in status["workers"]] == ["paused"] * len(WORKERS))
    check_success(machines.run_client("fork", machines.get_address("a0"), "--fork-at", 5,
                                      "--set", "training.steps=7"))
    for name in WORKERS:
        machines.wait_for_status(name, lambda status: status["forks"])
    for name in WORKERS:
        machines.retire_worker(name)
    machines.start_workers(*WORKERS)
    machines.wait_for_exits()
    return machines


def test_end_names_an_abandoned_pin_without_a_holder(run, forked_machines):
    for path in list_pinned_paths(run, WORKERS, stage=1):
        path.unlink()
    forked_machines.start_workers(*WORKERS)
    forked_machines.wait_for_exits(UNMIRRORED_EXIT_STATUS)
    assert f"Step {PINNED_STEP} is not mirrored" in (run.directory / "a0.log").read_text()


def test_end_waits_for_the_verification_of_an_abandoned_pin(run, forked_machines):
    for path in list_pinned_paths(run, ["b1", "b1x"]):
        flip_bit(path)
    forked_machines.faults.set_rules(f"read step{PINNED_STEP:09}-stage delay 500")
    forked_machines.start_workers(*WORKERS)
    forked_machines.wait_for_exits()
    forked_machines.faults.set_rules()
    forked_machines.export_step(["b1", "b1x"], PINNED_STEP, "--run", 0)


def test_holder_without_the_commit_of_an_abandoned_pin_mirrors_it(run, forked_machines):
    # b1 becomes the target of the mirror of stage 0, and gets the log for that. b1x does not.
    directory, = run.get_worker_directory("b1x").glob("runs/0-*/checkpoints")
    for path in list_pinned_paths(run, ["a0", "a0x", "b1"], stage=1):
        path.rename(directory / path.name)
    for name in ("b1", "b1x"):
        path = max(run.get_worker_directory(name).glob("runs/0-*/commits/*.log"))
        shutil.rmtree(path.parent.with_name("commit_copies"))
        path.write_bytes(path.read_bytes()[:-1])  # Tears the record of the pinned step.
    forked_machines.start_workers(*WORKERS)
    forked_machines.wait_for_exits()
    for names in (["a0", "a0x"], ["b1", "b1x"]):
        forked_machines.export_step(names, PINNED_STEP, "--run", 0)


@pytest.mark.parametrize("is_abandoned", [False, True])
def test_finished_launch_restores_a_damaged_pin(run, is_abandoned):
    run.configure(create_workers([1, 1]), {"model.layers_per_stage": [1, 1],
                                           "training.steps": PINNED_STEP + 1, **FIXED_STAGES})
    assert run.launch() == 0
    check_success(run_farpipe("pin", run.output_directory, "--step", PINNED_STEP))
    if is_abandoned:
        fork_directory(run.output_directory, 5, {"training.steps": 7})
    assert run.launch() == 0
    directory = run.get_worker_directory("s1a")
    for path in list_pinned_paths(run, ["s1a"]):
        flip_bit(path)
    assert run.launch() == 0
    check_success(run_farpipe("export", directory, "--step", PINNED_STEP, "--run", 0,
                              "--output", run.directory / "model"))


def test_status_of_a_launch_with_an_emptied_site_is_not_finished(run):
    run.configure(create_workers([1, 1]),
                  {"model.layers_per_stage": [1, 1], "training.steps": 3, **FIXED_STAGES})

    def read_phase():
        result = check_success(run_farpipe("status", run.output_directory, "--json"))
        return json.loads(result.stdout)["phase"]

    assert run.launch() == 0
    assert read_phase() == "finished"
    assert list_checkpoint_paths(run.get_worker_directory("s1a"), 3, 0)
    shutil.rmtree(run.get_worker_directory("s1a"))
    assert read_phase() == "not_running"


def test_site_must_match_the_cluster_table(run, machines):  # noqa: F811
    run.configure([{"name": "s0a", "stage": 0, "site": "east"},
                   {"name": "s1a", "stage": 1, "site": "west"}],
                  {"model.layers_per_stage": [1, 1]})

    def check_worker(name, site):
        return run_farpipe("worker", run.config_path, "--name", name, "--site", site, "--stage", 0,
                           "--state-dir", run.directory / "state", "--listen", "127.0.0.1:0",
                           "--secret-file", machines.secret_path, "--dry-run")

    result = check_worker("s0a", "esat")
    assert result.returncode == 1 and "--site (esat) must be east" in result.stderr
    assert "--site (esat) is none of the sites" in check_success(check_worker("s0b", "esat")).stderr
    assert "lists worker s0a in site east" in check_success(check_worker("s0a", "west")).stderr
    assert "--site" not in check_success(check_worker("s0b", "east")).stderr


def test_systemd_unit_fails_and_stays_down_after_an_unmirrored_end():
    unit = configparser.ConfigParser(interpolation=None)
    unit.read(pathlib.Path(__file__).parents[2] / "packaging" / "farpipe-worker@.service")
    assert str(UNMIRRORED_EXIT_STATUS) not in unit["Service"]["SuccessExitStatus"].split()
    assert str(UNMIRRORED_EXIT_STATUS) in unit["Service"]["RestartPreventExitStatus"].split()
