"""Many pins that a rollback has abandoned reach a new site."""

import shutil

from fork_helpers import fork_directory, train
from launched_run import check_success, run_farpipe, wait_until
from worker_cluster import FixedAddressGroup


def test_a_new_site_mirrors_many_abandoned_pins(run):
    """The pins span two segments of the commit log, and are more than one batch of copies."""
    group = FixedAddressGroup(run, {"training.steps": 270, "training.microbatches": 1,
                                    "checkpoint.snapshot_every": 6,
                                    "checkpoint.keep_snapshots": 45}, "ab")
    pinned_steps = range(12, 271, 6)
    check_success(train(run))
    directory = run.directory / "train"
    check_success(run_farpipe("pin", directory, "--step", ",".join(map(str, pinned_steps))))
    fork_directory(directory, 6, {"training.steps": 1000000, "optimizer.learning_rate": 0.001})
    shutil.copytree(directory / "state", group.get_directory("a"))
    group.start("a", None, join="a")
    group.start("b", None, site="west", join="a")

    def count_mirrored_states():
        return sum(int(path.name.split("-")[0].removeprefix("step")) in pinned_steps
                   for path in group.get_directory("b").glob("runs/0-*/checkpoints/*.checkpoint"))
    wait_until(lambda: count_mirrored_states() == 2 * len(pinned_steps), "b has every pin",
               list(group.processes.values()))
    group.kill("a", "b")
    for step in (12, 252, 270):
        check_success(run_farpipe("export", group.get_directory("b"), "--step", step, "--run", 0,
                                  "--output", run.directory / f"model{step}"))
