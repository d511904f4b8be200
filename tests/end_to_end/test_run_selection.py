"""A command that does not describe its directory's run is refused, also by --dry-run."""

import pytest
from fork_helpers import WorkerGroup, format_overrides, read_commits, train, train_commits
from launched_run import (ENDLESS_RUN, FIXED_STAGES, check_success, create_worker, generate_tokens,
                          read_tree, run_farpipe, write_shard)


@pytest.fixture(autouse=True)
def configure_run(run):
    run.configure([create_worker("only", -1)], {"training.steps": 6})


def check_refusal(result, expected_text):
    assert result.returncode == 1 and expected_text in result.stderr, result.stdout + result.stderr


def create_data_setting(run, name, seed):
    write_shard(run.directory / name, generate_tokens(10000, seed))
    return {"data.train": [str(run.directory / name)]}


@pytest.mark.parametrize("command, other_command", [("train", "launch"), ("launch", "train")])
def test_a_dry_run_refuses_what_the_command_refuses(run, command, other_command):
    arguments = [run.config_path, "--output", run.output_directory, "--threads", 1]
    check_success(run_farpipe(command, *arguments))
    files = read_tree(run.output_directory)
    for options in [["--dry-run"], []]:
        check_refusal(run_farpipe(command, *arguments, *options, "--set=training.seed=2"),
                      "belongs to another run")
        check_refusal(run_farpipe(command, *arguments, *options, "--fork-at=5", "--revert=seed"),
                      "--revert expects")
        for fork_options in [[], ["--fork-at=5"]]:
            check_refusal(run_farpipe(other_command, *arguments, *options, *fork_options),
                          f"holds a run of `farpipe {command}`")
    assert read_tree(run.output_directory) == files


def test_the_data_of_a_fork_does_not_replace_new_data(run):
    steps = {"training.steps": 8}
    fork_data = create_data_setting(run, "fork.bin", seed=3)
    train_commits(run)
    commits = train_commits(run, "train", 6, {**steps, **fork_data})
    new_data = create_data_setting(run, "new.bin", seed=4)
    check_refusal(train(run, "train", None, {**steps, **new_data}), "content of data.train")
    check_refusal(train(run, "train", 6, {**steps, "data.train": ["missing.bin"]}), "missing.bin")
    for fork_step, data in [(6, fork_data), (None, fork_data), (None, {})]:
        assert train_commits(run, "train", fork_step, {**steps, **data}) == commits
    (run.directory / "train.bin").unlink()
    assert train_commits(run, "train", None, steps) == commits


def test_the_data_of_a_fork_does_not_replace_the_new_data_of_a_worker(run):
    group = WorkerGroup(run, {**ENDLESS_RUN, **FIXED_STAGES})
    group.start("a", 0)
    group.start("b", 1)
    group.wait_for_step("a", 3)
    # The command's own path now holds the data of no run.
    (run.directory / "train.bin").unlink()
    create_data_setting(run, "train.bin", seed=5)
    fork_data = create_data_setting(run, "fork.bin", seed=3)
    group.wait_for_step("a", group.fork("b", fork_data) + 1, run_count=2)
    group.kill("a")
    new_data = format_overrides(create_data_setting(run, "new.bin", seed=4))
    address = (group.get_directory("b") / "address").read_text().strip()
    for join_options in [[], ["--join", address]]:
        check_refusal(run_farpipe("worker", run.config_path, "--name=a", "--stage=0", "--site=east",
                                  "--listen=127.0.0.1:0", "--monitor=off", "--state-dir",
                                  group.get_directory("a"), *group.secret_option, *join_options,
                                  *new_data), "content of data.train")
    for options in [[], format_overrides(fork_data)]:
        step = len(group.read_commits("b"))
        group.start("a", 0, *options)
        group.wait_for_step("b", step + 10, run_count=2)
        group.kill("a")


@pytest.mark.parametrize("name, other_name, default_rate",
                         [("muon", "adamw", 0.008), ("adamw", "muon", 0.02)])
def test_a_fork_to_another_optimizer_needs_a_rate(run, name, other_name, default_rate):
    settings = {"training.steps": 6, "optimizer.name": name, "optimizer.learning_rate": 0.01}
    run.configure([], settings)
    train_commits(run)
    files = read_tree(run.directory / "train")
    fork_settings = {"training.steps": 8, "optimizer.name": other_name}
    result = train(run, "train", 6, fork_settings)
    check_refusal(result, "needs --set optimizer.learning_rate")
    assert f"default for {other_name} is {default_rate}" in result.stderr
    assert read_tree(run.directory / "train") == files
    run.configure([], {**fork_settings, "optimizer.learning_rate": default_rate})
    assert len(train_commits(run, "train", 6)) == 8
    # A later fork keeps the optimizer with its rate, also at a step of the first optimizer.
    assert len(train_commits(run, "train", 5, {"training.steps": 7})) == 7


def test_a_live_fork_to_another_optimizer_needs_a_rate(run):
    group = WorkerGroup(run, ENDLESS_RUN)
    group.start("a", None)
    group.wait_for_step("a", 3)
    check_refusal(group.query("fork", "a", "--set=optimizer.name=adamw"), "optimizer.learning_rate")
    step = group.fork("a", {"optimizer.name": "adamw", "optimizer.learning_rate": 0.008})
    group.wait_for_step("a", step + 1, run_count=2)


@pytest.mark.parametrize("text, damaged_text",
                         [('"loss"', '"lost"'), ('"digest":"', '"digest":"z')])
def test_a_damaged_commit_line_is_restored(run, text, damaged_text):
    commits = train_commits(run)
    path = run.directory / "train" / "commits.jsonl"
    path.write_text(path.read_text().replace(text, damaged_text, 1))
    check_success(train(run))
    assert read_commits(path.parent) == commits


def test_a_divergence_is_reported_without_advice_if_a_file_is_damaged(run):
    train_commits(run)
    (run.directory / "train" / "resolved_config.toml").write_text("damaged")
    result = train(run, "train", 6, {"training.steps": 12, "optimizer.learning_rate": 1e20,
                                     "optimizer.clip_norm": 0,
                                     **create_data_setting(run, "fork.bin", seed=3)})
    check_refusal(result, "non-finite")
    assert "resolved_config.toml" in result.stderr


def test_every_worker_advises_after_a_divergence(run):
    group = WorkerGroup(run, {**ENDLESS_RUN, **FIXED_STAGES})
    group.start("a", 0)
    group.start("b", 1)
    group.wait_for_step("a", 6)
    group.fork("a", {"optimizer.learning_rate": 1e20})
    assert group.wait_for_exit() == [1, 1]
    for name in ["a", "b"]:
        assert "The run diverged" in (run.directory / f"{name}.log").read_text()


def test_the_text_of_an_error_does_not_make_it_a_divergence(run):
    group = WorkerGroup(run, {})
    result = run_farpipe("worker", run.config_path, "--name=a", "--stage=0", "--site=east",
                         "--listen=127.0.0.1:0", "--monitor=off", *group.secret_option,
                         "--state-dir", group.get_directory("a"),
                         '--set=data.train=["non-finite.bin"]')
    check_refusal(result, "non-finite.bin")
    assert "diverged" not in result.stderr
