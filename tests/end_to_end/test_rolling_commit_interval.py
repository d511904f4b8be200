"""S505: a rolling change of `commit_every` pins only the steps of the earlier interval."""

from launched_run import ENDLESS_RUN, read_json_lines, wait_until
from test_mirroring import machines  # noqa: F401


def test_steps_of_the_new_interval_are_not_pinned(run, machines):  # noqa: F811
    def list_pinned_steps():
        return {int(path.name.split("-")[0])
                for path in run.get_worker_directory("b1").glob("pins/*")}

    def read_last_step():
        return read_json_lines(run.get_worker_directory("a0") / "commits.jsonl")[-1]["step"]

    # Neither rule deletes a step, however many are computed during a restart.
    machines.configure({**ENDLESS_RUN, "checkpoint.commit_every": 10, "checkpoint.keep_last": 1000,
                        "checkpoint.snapshot_every": 1000})
    machines.start_workers("a0", "b1")
    machines.wait_for_step("a0", 30)
    for name in ("a0", "b1"):
        machines.retire_worker(name)
        step = read_last_step()
        machines.start_workers(name, options=["--set", "checkpoint.commit_every=1"])
        machines.wait_for_step(name, step + 35)
    # Only the restart of b1 can pin a step after that of a0.
    wait_until(lambda: max(list_pinned_steps(), default=0) >= step - 20, "b1 has pinned its steps")
    assert {pinned_step % 10 for pinned_step in list_pinned_steps()} == {0}
