"""A line of forks keeps its checkpoints, pins and curves, on whichever machines it runs."""

import re
import tarfile

import pytest
from fork_helpers import (ALL_SNAPSHOTS, WorkerGroup, evaluate, list_pins, read_commits,
                          read_loss_curve, read_runs, train, train_commits)
from launched_run import (ENDLESS_RUN, FIXED_STAGES, check_success, create_fault, create_workers,
                          generate_tokens, run_farpipe, wait_until, write_shard)
from released_forks import FORK_DIRECTORY
from run_layout import get_run_directory, has_fork, list_checkpoint_paths

FEW_SNAPSHOTS = {"checkpoint.keep_snapshots": 2, "checkpoint.history_mib": 0}


def check_loss_curve(directory):
    assert read_loss_curve(directory) == [(commit["step"], pytest.approx(commit["loss"]))
                                          for commit in read_commits(directory)]


def test_pins_origins_and_curves_survive_forks(run):
    run.configure([], {**FEW_SNAPSHOTS, "training.steps": 12})
    output = run.directory / "train"
    train_commits(run)
    check_success(run_farpipe("pin", output, "--step", 11))
    train_commits(run, "train", 12, {"training.steps": 21})
    commits = train_commits(run, "train", 21, {"training.steps": 140})
    assert list_pins(output).splitlines()[:3] == [
        "step 11: stages 0 1 2, pinned", "step 12: stages 0 1 2", "step 21: stages 0 1 2"]
    for step in [11, 12, 21]:
        assert evaluate(output, "--step", step)["digest"] == commits[step - 1]["digest"]
    check_loss_curve(output)
    check_success(run_farpipe("verify", output))


def test_a_rollback_keeps_the_pins_after_it_and_can_be_undone(run):
    run.configure([], ALL_SNAPSHOTS)
    output = run.directory / "train"
    original = train_commits(run)
    check_success(run_farpipe("pin", output, "--step", "20,25"))
    train_commits(run, "train", 10, {"training.steps": 15, "optimizer.learning_rate": 0.001})
    check_loss_curve(output)
    assert [path.stat().st_mode & 0o007 for path in output.glob("**/checkpoints")] == [0, 0, 0]
    assert "step 20 before a rollback: stages 0 1 2, pinned in run 0" in list_pins(output)
    assert evaluate(output, "--run", 0, "--step", 25)["digest"] == original[24]["digest"]
    check_success(run_farpipe("pin", output, "--remove", "--step", 25))
    assert not re.search("step 25.*pinned", list_pins(output))

    assert train_commits(run, "train", 20, {
        "training.steps": 22, "optimizer.learning_rate": 0.001})[:20] == original[:20]
    assert "step 20: stages 0 1 2, pinned" in list_pins(output)
    assert "rollback" not in list_pins(output)
    check_loss_curve(output)


@pytest.mark.parametrize("intact_step", [0, 5, 15])
def test_train_replays_across_forks_whose_origins_are_lost(run, intact_step):
    run.configure([], {**ALL_SNAPSHOTS, "training.steps": 12})
    output = run.directory / "train"
    train_commits(run)
    write_shard(run.directory / "fork.bin", generate_tokens(10000, seed=3))
    train_commits(run, "train", 10, {"training.steps": 20, "training.microbatches": 4,
                                     "data.train": [str(run.directory / "fork.bin")]})
    settings = {"training.steps": 24, "optimizer.name": "adamw", "optimizer.learning_rate": 0.001}
    commits = train_commits(run, "train", 19, settings)
    for path in output.glob("state/runs/*/checkpoints/*-stage1-*"):
        if not path.name.startswith(f"step{intact_step:09}"):
            path.unlink()
    if intact_step < 10:
        (run.directory / "train.bin").rename(run.directory / "moved.bin")
        assert "replaying it needs the data of run" in train(run, settings=settings).stderr
        (run.directory / "moved.bin").rename(run.directory / "train.bin")
    assert f"replaying from step {intact_step + 1}\n" in check_success(
        train(run, settings=settings)).stdout
    assert read_commits(output) == commits
    for step in [19, 24]:
        assert evaluate(output, "--step", step)["digest"] == commits[step - 1]["digest"]
    check_success(run_farpipe("verify", output))


def test_the_removal_of_an_abandoned_pin_reaches_every_machine(run):
    group = WorkerGroup(run, {**ENDLESS_RUN, **FIXED_STAGES, **ALL_SNAPSHOTS})
    group.start("a", 0)
    group.start("b", 1)
    group.wait_for_step("a", 12)
    check_success(run_farpipe("pin", group.get_directory("a"), "--step", 10))
    group.fork("a", {"optimizer.learning_rate": 0.01}, "--fork-at=5")
    group.wait_for_step("b", 6, run_count=2)

    def has_pinned_checkpoint():
        return list_checkpoint_paths(group.get_directory("b"), step=10, run_index=0)

    wait_until(has_pinned_checkpoint, "b keeps the abandoned step")
    check_success(run_farpipe("pin", group.get_directory("a"), "--remove", "--step", 10))
    wait_until(lambda: not has_pinned_checkpoint(), "b removes the abandoned step")


def test_a_damaged_record_of_the_forks_is_restored(run):
    run.configure([], {"training.steps": 6})
    train_commits(run)
    expected = train_commits(run, "train", 6, {"training.steps": 8})
    for directory in ["train", "train/state"]:
        (get_run_directory(run.directory / directory) / "record.json").write_text("{")
    assert train_commits(run, settings={"training.steps": 8}) == expected
    assert len(read_runs(run.directory / "train/state")) == 2


@pytest.mark.parametrize("is_forked", [False, True])
def test_replacing_every_machine_keeps_pins_and_snapshots(run, is_forked):
    group = WorkerGroup(run, {**ENDLESS_RUN, **FIXED_STAGES, "checkpoint.snapshot_every": 20})
    layout = [(0, "east"), (0, "east"), (1, "west"), (1, "west")]
    sites = {}
    for index, (stage, site) in enumerate(layout):
        sites[f"old{index}"] = sites[f"new{index}"] = site
        group.start(f"old{index}", stage, site=site)
    group.wait_for_step("old0", 61)
    # The third snapshot expires before the twentieth, unless it is pinned in time.
    pinned_step = wait_until(
        lambda: (step := len(group.read_commits("old0")) // 40 * 40 + 20)
        and run_farpipe("pin", group.get_directory("old0"), "--step", step).returncode == 0
        and step, "a snapshot is pinned")
    steps = [20, pinned_step]
    if is_forked:
        group.wait_for_step("old0", pinned_step + 2)
        steps.append(group.fork("old0", {"optimizer.learning_rate": 0.01}))
        group.wait_for_step("old3", steps[-1] + 1, run_count=2)

    def are_mirrored():
        return all(len({sites[name] for name in group.list_holders(step, stage)}) == 2
                   for step in steps for stage in [0, 1])

    for index, (stage, site) in enumerate(layout):
        wait_until(are_mirrored, "the history is mirrored")
        group.kill(f"old{index}")
        group.start(f"new{index}", stage, site=site)
    group.wait_for_step("new3", pinned_step + 400, run_count=1 + is_forked)
    wait_until(are_mirrored, "the history is mirrored")
    assert f"step {pinned_step}: " in list_pins(group.get_directory("new3")).split(", pinned")[0]
    address = (group.get_directory("new0") / "address").read_text().strip()
    for step in steps:
        assert evaluate(address, *group.secret_option, "--data", run.directory / "val.bin",
                        "--step", step)["digest"] == group.read_commits("new3")[step - 1]["digest"]

    check_success(run_farpipe("pin", group.get_directory("new2"), "--remove"))
    wait_until(lambda: "pinned" not in list_pins(group.get_directory("new0")), "the pin is removed")


@pytest.mark.parametrize("keeps_origin", [True, False])
def test_a_fork_survives_the_loss_of_a_site(run, keeps_origin):
    """Without its origin, the workers replay the parent's steps, on the parent's data."""
    group = WorkerGroup(run, {**ENDLESS_RUN, **FIXED_STAGES, "runtime.replay_delay_ms": 500,
                              "checkpoint.snapshot_every": 1000000})
    group.start("a", 0)
    group.start("b", 1, site="west")
    group.wait_for_step("a", 10)
    origin = group.fork("a", {"training.microbatches": 4, "data.validation": [],
                              "data.train": [str(run.directory / "val.bin")]})
    group.wait_for_step("a", origin + 5, run_count=2)
    wait_until(lambda: "a" in group.list_holders(origin, 1), "the origin is mirrored")
    group.kill("a", "b")
    for path in group.get_directory("a").glob("runs/*/checkpoints/*-stage1-*"):
        if not (keeps_origin and f"step{origin:09}" in path.name):
            path.unlink()
    commits = group.read_commits("a")
    group.start("a", 0)
    group.start("c", 1)
    group.wait_for_step("c", len(commits) + 5, run_count=2)
    assert group.read_commits("c")[:len(commits)] == commits
    assert ("replaying run" in (run.directory / "a.log").read_text()) != keeps_origin
    check_success(group.query("stop", "a"))
    assert group.wait_for_exit() == [3, 3]
    check_success(run_farpipe("verify", group.get_directory("a"), group.get_directory("c")))


def test_a_worker_with_a_full_disk_follows_a_fork(run):
    run.configure(create_workers([2, 1, 1]), {**ENDLESS_RUN, **FIXED_STAGES, **ALL_SNAPSHOTS},
                  [create_fault("fill_disk", "s2a", after_step=3)])
    launcher = run.start_launch()
    run.wait_for_fault(0)
    run.wait_for_step(12, launcher)
    check_success(run_farpipe("fork", run.output_directory, "--fork-at=10",
                              "--set=training.microbatches=4"))
    wait_until(lambda: has_fork(run.output_directory), "the launcher follows the fork")
    run.wait_for_step(20, launcher)
    assert not has_fork(run.get_worker_directory("s2a"))


def extract_released_fork(command, directory):
    with tarfile.open(FORK_DIRECTORY / f"{command}-0.2.0.tar.xz") as archive:
        archive.extractall(directory)
    return [command, directory / "config.toml", "--output", directory / "output", "--threads", 1,
            "--set=data.train_weights=[1, 3]"]


@pytest.mark.parametrize("command", ["train", "launch"])
def test_a_directory_that_release_0_2_0_forked_opens_whole(tmp_path, command):
    arguments = extract_released_fork(command, tmp_path)
    output = tmp_path / "output"
    commits, abandoned = read_commits(output), read_commits(output / "parents/0")
    check_success(run_farpipe(*arguments))
    assert read_commits(output) == commits
    check_loss_curve(output)
    check_success(run_farpipe("verify", output))
    assert "step 10: stages 0 1, pinned" in list_pins(output)
    data = ["--data", tmp_path / "val.bin"]
    for step in [10, 20, 30, 35, 38]:
        assert evaluate(output, *data, "--step", step)["digest"] == commits[step - 1]["digest"]
    assert evaluate(output, *data, "--run", 0, "--step", 30)["digest"] == abandoned[29]["digest"]


def test_a_fork_of_release_0_2_0_keeps_its_digests_and_its_positions(tmp_path):
    arguments = extract_released_fork("train", tmp_path)
    for path in tmp_path.glob("output/state/checkpoints/step000000038-*"):
        path.unlink()
    result = check_success(run_farpipe(*arguments))
    assert "replaying from step 36" in result.stdout
    result = check_success(run_farpipe("fork", tmp_path / "output", tmp_path / "config.toml",
                                       "--fork-at=38", "--set=training.steps=40",
                                       "--set=data.train_weights=[1, 1]"))
    # That release derived both positions from the 38 x 3 rows of 16 tokens and the last weights.
    assert "Its sources read on after [448, 1376] tokens." in result.stdout
