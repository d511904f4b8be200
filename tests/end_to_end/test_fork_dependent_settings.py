"""A fork takes or refuses the settings whose values it would otherwise derive."""

from fork_helpers import WorkerGroup, read_runs, train, train_commits
from launched_run import ENDLESS_RUN, FIXED_STAGES, generate_tokens, write_shard

COUNT_NAME = "training.validation_microbatches"


def test_a_fork_with_inherited_data_takes_the_validation_count_once(run):
    run.configure([], {"training.steps": 4})
    train_commits(run)
    write_shard(run.directory / "fork.bin", generate_tokens(10000, seed=3))
    train_commits(run, "train", 4,
                  {"training.steps": 6, "data.train": [str(run.directory / "fork.bin")]})
    for index, count in enumerate([2, 0, 1]):
        for fork_step in [6 + index, None]:
            train_commits(run, "train", fork_step, {"training.steps": 7 + index, COUNT_NAME: count})
        runs = read_runs(run.directory / "train")
        assert len(runs) == 3 + index
        assert f"{COUNT_NAME} = {count}" in runs[-1]["definition"]
    train_commits(run, "train", 9, {"training.steps": 10})
    assert f"{COUNT_NAME} = 1" in read_runs(run.directory / "train")[-1]["definition"]


def test_a_live_fork_takes_the_validation_count(run):
    group = WorkerGroup(run, {**ENDLESS_RUN, **FIXED_STAGES})
    group.start("a", 0)
    group.start("b", 1)
    group.wait_for_step("a", 3)
    step = group.fork("a", {COUNT_NAME: 2})
    group.wait_for_step("a", step + 12, run_count=2)
    assert f"{COUNT_NAME} = 2" in read_runs(group.get_directory("a"))[-1]["definition"]


def test_a_fork_refuses_a_value_that_it_cannot_take(run):
    run.configure([], {"training.steps": 4})
    train_commits(run)
    train_commits(run, "train", 4, {"training.steps": 6, "data.validation": []})
    for name, message in [(COUNT_NAME, "needs validation data"),
                          ("training.int8_version", "training.int8_version must be")]:
        result = train(run, "train", 6, {"training.steps": 8, name: 1})
        assert result.returncode == 1 and message in result.stderr
    assert len(read_runs(run.directory / "train")) == 2
