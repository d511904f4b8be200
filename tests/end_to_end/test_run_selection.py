"""A start resumes its directory's run or is refused, and never changes the history."""

import random
import shutil

import pytest
from fork_helpers import (ALL_SNAPSHOTS, WorkerGroup, create_data_setting, fork_directory,
                          format_overrides, read_commits, run_fork, run_printed_fork, train,
                          train_commits)
from launched_run import (ENDLESS_RUN, FIXED_STAGES, check_success, create_worker, read_tree,
                          run_farpipe)
from run_layout import get_run_directory, read_history


@pytest.fixture(autouse=True)
def configure_run(run):
    run.configure([create_worker("only", -1)], {"training.steps": 6})


def check_refusal(result, expected_text):
    assert result.returncode == 1 and expected_text in result.stderr, result.stdout + result.stderr


def start_run(run, command, *arguments):
    return run_farpipe(command, run.config_path, "--output", run.output_directory, "--threads", 1,
                       *(["--no-pin"] if command == "launch" else []), *arguments)


def read_histories(directory):
    """Returns the run IDs of an output directory and of each of its state directories."""
    return {path: [record["run_id"] for record in read_history(path)]
            for path in [directory, *directory.glob("state"), *directory.glob("workers/*")]}


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("command", ["train", "launch"])
def test_no_sequence_of_starts_changes_a_history(run, command, seed):
    """Each round makes one fork, and then starts with arguments from any time, or from none."""
    generator = random.Random(seed)
    settings = {**ALL_SNAPSHOTS, "training.steps": 6, "optimizer.learning_rate": 0.02,
                "data.train": [str(run.directory / "train.bin")]}
    workers = [create_worker("only", -1)]
    run.configure(workers, settings)
    check_success(start_run(run, command))
    unknown_values = {"training.steps": 99, "optimizer.learning_rate": 0.5,
                      **create_data_setting(run, "unknown.bin", seed=9)}
    known_values = {name: [settings[name]] for name in unknown_values}
    for index in range(3):
        changes = {"training.steps": 7 + index, "optimizer.learning_rate": 0.01 / (index + 1),
                   **create_data_setting(run, f"fork{index}.bin", seed=3 + index)}
        fork_directory(run.output_directory, generator.choice([None, 5]), changes)
        for name, value in changes.items():
            known_values[name].append(value)
        moved_path = shutil.copy(changes["data.train"][0], run.directory / f"moved{index}.bin")
        known_values["data.train"].append([str(moved_path)])
        histories = read_histories(run.output_directory)
        assert {len(run_ids) for run_ids in histories.values()} == {index + 2}
        commits = None
        for _ in range(8):
            file_values, overrides = [
                {name: unknown_values[name] if generator.random() < 0.1
                 else generator.choice(values)
                 for name, values in known_values.items() if generator.random() < 0.5}
                for _ in range(2)]
            options = generator.choice([[]] * 4 + [["--fork-at=5"], ["--revert=data"]])
            run.configure(workers, {**settings, **file_values})
            result = start_run(run, command, *format_overrides(overrides), *options)
            is_known = all(value in known_values[name]
                           for name, value in {**file_values, **overrides}.items())
            assert result.returncode == (0 if is_known and not options else 1), result.stderr
            assert read_histories(run.output_directory) == histories
            if result.returncode == 0:
                commits = commits or read_commits(run.output_directory)
                assert read_commits(run.output_directory) == commits and len(commits) == 7 + index
        run.configure(workers, settings)
        check_success(start_run(run, command))


@pytest.mark.parametrize("command", ["train", "launch"])
def test_a_leftover_option_and_a_rollback_are_different_commands(run, command):
    """F121 and F126: the file names the first fork's data, which has also moved."""
    run.configure([create_worker("only", -1)], {**ALL_SNAPSHOTS, "training.steps": 15})
    data = create_data_setting(run, "fork.bin", seed=3)
    check_success(start_run(run, command))
    fork_directory(run.output_directory, 5, data)
    check_success(start_run(run, command))
    first_commits = read_commits(run.output_directory)
    fork_directory(run.output_directory, 10, {"optimizer.learning_rate": 0.03})
    moved_path = shutil.copy(data["data.train"][0], run.directory / "moved.bin")
    run.configure([create_worker("only", -1)], {**run.settings, "data.train": [str(moved_path)]})
    histories = read_histories(run.output_directory)
    refusal = start_run(run, command, "--fork-at", 5)
    check_refusal(refusal, f"fork {run.output_directory} {run.config_path} --fork-at 5")
    check_success(start_run(run, command))
    assert read_histories(run.output_directory) == histories
    assert read_commits(run.output_directory)[10:] != first_commits[10:]

    arguments = [run.config_path, "--set=optimizer.learning_rate=0.02"]
    check_refusal(run_fork(run.output_directory, 5, arguments=arguments), "add --force")
    fork_directory(run.output_directory, 5, arguments=[*arguments, "--force"])
    check_success(start_run(run, command))
    assert read_commits(run.output_directory) == first_commits


@pytest.mark.parametrize("command", ["train", "launch"])
def test_new_data_for_the_step_and_settings_of_a_fork_is_not_ignored(run, command):
    """F82. Each refusal prints the command that makes the start valid."""
    check_success(start_run(run, command))
    for index, options in enumerate([["--fork-at=5"], ["--fork-at=5"], []]):
        settings = {"training.steps": 8 if options else 9,
                    **create_data_setting(run, f"fork{index}.bin", seed=3 + index)}
        refusal = start_run(run, command, *options, *format_overrides(settings))
        assert refusal.returncode == 1
        run_printed_fork(refusal.stderr)
        assert "replaced" not in check_success(
            start_run(run, command, *format_overrides(settings))).stderr
        assert len(read_commits(run.output_directory)) == settings["training.steps"]
    forks = read_history(run.output_directory)[1:]
    assert [fork["fork_step"] for fork in forks] == [5, 5, 8]
    assert len({fork["data_digest"] for fork in forks}) == 3


@pytest.mark.parametrize("command, other_command", [("train", "launch"), ("launch", "train")])
def test_a_dry_run_refuses_what_the_command_refuses(run, command, other_command):
    arguments = [run.config_path, "--output", run.output_directory, "--threads", 1]
    check_success(run_farpipe(command, *arguments))
    files = read_tree(run.output_directory)
    for options in [["--dry-run"], []]:
        check_refusal(run_farpipe(command, *arguments, *options, "--set=training.seed=2"),
                      "belongs to another run")
        for option in ["--fork-at=5", "--revert=data"]:
            check_refusal(run_farpipe(command, *arguments, *options, option),
                          "only `farpipe fork` forks")
        check_refusal(run_farpipe(other_command, *arguments, *options),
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
    for data in [fork_data, {}]:
        assert train_commits(run, "train", None, {**steps, **data}) == commits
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
    fork_directory(run.directory / "train", 6, arguments=[run.config_path])
    assert len(train_commits(run)) == 8
    # A rollback can keep the optimizer with its rate, also at a step of the first optimizer.
    precision = "bf16" if name == "muon" else "int8"
    fork_directory(run.directory / "train", 5,
                   {"training.steps": 7, "training.precision": precision}, [run.config_path])
    assert len(train_commits(run)) == 7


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


def test_the_advice_after_a_divergence_survives_a_damaged_file(run):
    train_commits(run)
    fork_directory(run.directory / "train", 6, {
        "training.steps": 12, "optimizer.learning_rate": 1e20, "optimizer.clip_norm": 0,
        **create_data_setting(run, "fork.bin", seed=3)})
    (get_run_directory(run.directory / "train", 0) / "resolved_config.toml").write_text("damaged")
    result = train(run)
    check_refusal(result, "non-finite")
    run_printed_fork(result.stderr)
    assert len(train_commits(run)) == 12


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
