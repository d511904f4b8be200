"""What a starting worker may do to a run, given its directory and the workers that it reaches."""

import pathlib
import shutil
import signal
import subprocess

import pytest
from fork_helpers import (ALL_SNAPSHOTS, WorkerGroup, format_overrides, read_runs, train,
                          train_commits)
from launched_run import (ENDLESS_RUN, FIXED_STAGES, REPOSITORY, check_success, generate_tokens,
                          run_farpipe, wait_until, write_shard)
from run_layout import (RECORD_NAMES, get_checkpoint_directory, list_checkpoint_paths,
                        list_run_directories)
from worker_cluster import FixedAddressGroup, select_train_data

STAGES = {"a": 0, "b": 1}
COPY_STAGES = {"x": 0, "y": 1}
LONGER_RUN = {"training.steps": 900000}


@pytest.fixture
def group(run):
    return FixedAddressGroup(run, {**ENDLESS_RUN, **FIXED_STAGES, **ALL_SNAPSHOTS}, names="ab")


def list_fork_steps(group, name):
    return [record["fork_step"] for record in read_runs(group.get_directory(name))[1:]]


def copy_stopped_workers(group):
    group.kill("a", "b")
    for name, copy_name in zip("ab", "xy"):
        shutil.copytree(group.get_directory(name), group.get_directory(copy_name))


def test_a_fork_of_copied_directories_does_not_reach_the_original(group):
    group.start_workers(STAGES)
    group.wait_for_step("a", 6)
    wait_until(lambda: group.get_address("b").encode()
               in (group.get_directory("a") / "metadata").read_bytes(), "a stores b's address")
    copy_stopped_workers(group)
    group.start_workers(STAGES)
    group.wait_for_step("a", len(group.read_commits("a")) + 5)
    group.start_paused(COPY_STAGES, join="xy")
    group.fork("x", {"optimizer.learning_rate": 0.001}, "--fork-at=5", "--force")
    group.kill("x", "y")
    group.start_workers(COPY_STAGES, join="xy")
    group.wait_for_step("y", 300, run_count=2)
    assert list_fork_steps(group, "a") == list_fork_steps(group, "b") == []


def test_a_forked_worker_waits_for_its_data(run, group):
    group.start_workers(STAGES)
    group.wait_for_step("a", 3)
    group.wait_for_step("a", group.fork("a", {"optimizer.learning_rate": 0.01}) + 1, run_count=2)
    group.kill("a", "b")
    (run.directory / "train.bin").rename(run.directory / "unmounted.bin")
    group.start("a", 0, join="b")
    group.wait_for_log("a", f"cannot connect to {group.get_address('b')}")
    group.start("b", 1, join="a")
    group.wait_for_log("b", "it is waiting for its data")
    (run.directory / "unmounted.bin").rename(run.directory / "train.bin")
    group.wait_for_step("b", len(group.read_commits("a")) + 5, run_count=2)


def test_the_settings_of_an_earlier_fork_do_not_fork_again(run, group):
    options = format_overrides(LONGER_RUN)
    group.start_workers(STAGES)
    group.wait_for_step("b", 12)
    group.kill("a", "b")
    group.fork_paused(STAGES, LONGER_RUN, "--fork-at=5")
    group.start_workers(STAGES, *options)
    group.wait_for_step("a", 12, run_count=2)
    group.edit_config({**LONGER_RUN, "optimizer.learning_rate": 0.0011})
    live_step = group.fork("a", {}, run.config_path)
    group.wait_for_step("a", live_step + 5, run_count=3)
    assert list_fork_steps(group, "a") == [5, live_step]
    group.start("c", 0, *options)
    group.wait_for_step("c", live_step + 5, run_count=3)
    group.kill("a", "c")
    write_shard(run.directory / "train.bin", generate_tokens(10000, seed=3))
    group.start("a", 0, *options)
    group.wait_for_log("a", "waiting for its data: ")
    assert list_fork_steps(group, "a") == list_fork_steps(group, "b") == [5, live_step]


def test_train_refuses_an_edit_until_it_is_forked(run):
    run.configure([], {**ALL_SNAPSHOTS, "training.steps": 5})
    train_commits(run)
    commits = train_commits(run, fork_step=5, settings={"training.steps": 8})
    run.configure([], {**ALL_SNAPSHOTS, "training.steps": 5, "optimizer.learning_rate": 0.0011})
    result = train(run, settings={"training.steps": 8})
    assert result.returncode == 1 and "--set optimizer.learning_rate=0.0011" in result.stderr
    assert commits != train_commits(
        run, fork_step=5, settings={"training.steps": 8, "optimizer.learning_rate": 0.0011})


def test_an_override_with_the_files_superseded_value_is_not_ignored(run):
    run.configure([], {**ALL_SNAPSHOTS, "training.steps": 5, "optimizer.learning_rate": 0.002})
    train_commits(run)
    train_commits(run, fork_step=5, settings={"training.steps": 7, "optimizer.learning_rate": 1e-3})
    train_commits(run, fork_step=7, settings={"training.steps": 9})
    train_commits(run, fork_step=7, settings={"training.steps": 9, "optimizer.learning_rate": 2e-3})
    assert "optimizer.learning_rate = 0.002" in read_runs(run.directory / "train")[-1]["definition"]


def test_a_worker_that_missed_a_fork_learns_it_before_the_next(group):
    stages = {"c": 0, **STAGES}
    group.start_workers(stages)
    for name in "ac":
        group.wait_for_step(name, 12)
    group.kill("c")
    step = len(group.read_commits("c")) // 5 * 5
    settings = {"optimizer.learning_rate": 0.0011}
    live_step = group.fork("a", settings)
    group.wait_for_step("b", live_step + 2, run_count=2)
    group.kill("a", "b")
    group.start_paused({"c": 0})
    result = group.query("fork", "c", f"--fork-at={step}", *format_overrides(LONGER_RUN))
    assert result.returncode == 1 and list_fork_steps(group, "c") == []
    group.kill("c")
    group.fork_paused(stages, {**settings, **LONGER_RUN}, f"--fork-at={step}")
    group.start_workers(stages)
    for name in stages:
        group.wait_for_step(name, step + 2, run_count=3)
        assert list_fork_steps(group, name) == [live_step, step]


def test_new_workers_ask_every_join_address_before_they_start_a_run(run, group):
    group.start_workers(STAGES)
    group.wait_for_step("a", 3)
    # The timeout outlasts the pause below.
    group.edit_config({**LONGER_RUN, "runtime.peer_timeout_ms": 60000})
    step = group.fork("a", {}, run.config_path)
    group.wait_for_step("b", step + 1, run_count=2)
    group.processes["a"].send_signal(signal.SIGSTOP)
    group.start("x", 0, join="ay")
    group.start("y", 1, join="x")
    wait_until(lambda: any(text in group.read_log("y") for text in ["still asking", "Joined run"]),
               "y has met x")
    group.processes["a"].send_signal(signal.SIGCONT)
    for name in "xy":
        group.wait_for_step(name, step + 1, run_count=2)


def test_a_restart_tolerates_a_join_address_of_another_run(group):
    group.start_workers(STAGES)
    group.wait_for_step("a", 3)
    group.kill("a", "b")
    group.start("x", 0, "--set=training.seed=77", join="")
    group.wait_for_log("x", "Joined run")
    group.start("a", 0, join="bx")
    group.wait_for_log("a", "Joined run")
    group.start("b", 1, join="a")
    group.wait_for_step("b", len(group.read_commits("b")) + 5)


def test_both_sides_report_a_rival_fork(group):
    group.start_workers(STAGES)
    group.wait_for_step("b", 6)
    copy_stopped_workers(group)
    for stages, rate in [(STAGES, 0.001), (COPY_STAGES, 0.003)]:
        group.fork_paused(stages, {"optimizer.learning_rate": rate}, "--fork-at=5", "--force",
                          join=stages)
    for stages in [STAGES, COPY_STAGES]:
        group.start_workers(stages, join=stages)
    for name in "by":
        group.wait_for_step(name, 7, run_count=2)
    group.kill("y")
    group.start("y", 1, join="xa")
    for name in "ay":
        group.wait_for_status(name, lambda status: ("rival_run", "error") in [
            (alert["kind"], alert["severity"]) for alert in status["alerts"]], "it sees the split")


def test_a_finished_worker_that_meets_a_rival_fork_does_not_confirm_the_sites(group):
    def finish_run(stages):
        for name, stage in stages.items():
            group.start(name, stage, site=f"site{stage}", join=stages)
        assert group.wait_for_exit() == [0, 0]

    group.edit_config({"training.steps": 5})
    finish_run(STAGES)
    for name, copy_name in zip("ab", "xy"):
        shutil.copytree(group.get_directory(name), group.get_directory(copy_name))
    for stages, step_count in [(STAGES, 7), (COPY_STAGES, 8)]:
        for name, stage in stages.items():
            group.start(name, stage, "--paused", site=f"site{stage}", join=stages)
        group.wait_for_pause(stages)
        group.fork(min(stages), {"training.steps": step_count}, "--fork-at=5", "--force")
        group.wait_for_pause(stages)
        group.stop_workers(min(stages))
        finish_run(stages)
    group.start("x", 0, "--paused", site="site0", join="x")
    group.wait_for_log("x", "Joined run")
    group.start("b", 1, site="site1", join="x")
    assert group.wait_for_exit("b") == [5]
    assert "worker x is in the conflicting run" in group.read_log("b").splitlines()[-1]
    assert "is in each of the sites" not in group.read_log("b")


@pytest.mark.parametrize("has_other_data", [True, False])
def test_only_stage_0_compares_the_data_of_a_start(run, group, has_other_data):
    group.edit_config({"training.steps": 5})
    group.start_workers(STAGES)
    assert group.wait_for_exit() == [0, 0]
    group.fork_paused(STAGES, {"training.steps": 7})
    write_shard(run.directory / "other.bin", generate_tokens(20000, seed=1 + 2 * has_other_data))
    data = select_train_data(run, "other.bin")
    group.start_workers(STAGES, *format_overrides(data))
    if has_other_data:
        group.wait_for_log("a", "belongs to another run")
        group.wait_for_log("b", "Joined run")
        group.kill("a", "b")
        assert list_fork_steps(group, "b") == [5] and len(group.read_commits("b")) <= 5
        group.fork_paused(STAGES, data)
        group.start_workers(STAGES, *format_overrides(data))
    assert group.wait_for_exit() == [0, 0]
    assert list_fork_steps(group, "b") == [5] * (1 + has_other_data)
    assert group.read_commits("a") == group.read_commits("b")


def test_a_new_worker_of_stage_0_extends_a_finished_run(run, group):
    group.edit_config({"training.steps": 5})
    group.start_workers(STAGES)
    assert group.wait_for_exit() == [0, 0]
    for path in list_checkpoint_paths(group.get_directory("a")):
        shutil.copy(path, get_checkpoint_directory(group.get_directory("b")))
    shutil.rmtree(group.get_directory("a"))
    group.fork_paused(STAGES, {"training.steps": 7}, "--fork-at=5")
    group.start_workers(STAGES, "--set=training.steps=7")
    assert group.wait_for_exit() == [0, 0]
    train_commits(run)
    assert group.read_commits("a") == train_commits(run, "train", 5, {"training.steps": 7})


def test_a_weak_secret_starts_no_run_but_continues_one(run, group):
    secret_path = run.directory / "secret"
    strong_secret = secret_path.read_text()
    secret_path.write_text("a" * 20)
    group.start("x", 0, join="")
    assert group.wait_for_exit() == [1]
    secret_path.write_text("short")
    group.start_workers(STAGES, join="ab")
    assert group.wait_for_exit() == [1, 1]
    for name in "xab":
        assert "error: the secret has fewer than 16" in group.read_log(name)
        assert not group.get_directory(name).exists()
    secret_path.write_text(strong_secret)
    group.start_workers(STAGES, join="ab")
    group.wait_for_step("b", 3)
    group.kill("a", "b")
    secret_path.write_text("short")
    group.start_workers(STAGES, join="ab")
    group.wait_for_step("b", len(group.read_commits("b")) + 5)
    group.start("c", 1)
    group.wait_for_step("c", len(group.read_commits("b")) + 5)


def test_one_join_name_with_the_address_of_each_worker_connects_them(run, group):
    library_path = run.directory / "multiple_addresses.so"
    subprocess.run(["cc", "-shared", "-fPIC", "-o", library_path,
                    pathlib.Path(__file__).with_name("multiple_addresses.c")], check=True)
    port = group.get_address("a").split(":")[1]
    for stage, name in enumerate("ab"):
        host = f"127.0.0.{2 + stage}"
        run.start_worker(name, stage, "--listen", f"{host}:{port}", "--monitor", "off",
                         join=[f"workers:{port}"], secret_path=run.directory / "secret",
                         environment={"LD_PRELOAD": str(library_path), "OWN_HOST": host})
    group.wait_for_step("b", 3)


def write_other_data(run):
    """Returns the setting that selects it."""
    write_shard(run.directory / "other.bin", generate_tokens(10000, seed=3))
    return {"data.train": [f"{run.directory}/other.bin"]}


def test_a_fork_with_inherited_data_takes_or_refuses_each_override(run):
    run.configure([], {**ALL_SNAPSHOTS, "training.steps": 5})
    train_commits(run)
    train_commits(run, "train", 5, {"training.steps": 7, **write_other_data(run)})
    result = train(run, "train", 7, {"training.steps": 9, "training.int8_version": 1})
    assert result.returncode == 1 and "int8_version must be 2" in result.stderr
    for fork_step in [7, None]:
        train_commits(run, "train", fork_step,
                      {"training.steps": 9, "training.validation_microbatches": 4})
    runs = read_runs(run.directory / "train")
    assert len(runs) == 3 and "training.validation_microbatches = 4" in runs[-1]["definition"]


def test_a_replay_without_data_returns_to_the_fork(run, group):
    """Workers x and y have the fork's history and the old data, but no checkpoint."""
    group.edit_config({"runtime.replay_delay_ms": 500})
    group.start_workers(STAGES, join="ab")
    group.wait_for_step("b", 300)
    origin = group.fork("a", write_other_data(run), run.config_path)
    group.wait_for_step("b", origin + 2, run_count=2)
    group.kill("a", "b")
    (run.directory / "train.bin").rename(run.directory / "old.bin")
    for name in "xy":
        for source in list_run_directories(group.get_directory("a")):
            target = group.get_directory(name) / "runs" / source.name
            target.mkdir(parents=True)
            for record_name in RECORD_NAMES:
                shutil.copy(source / record_name, target)
    group.start_workers(COPY_STAGES, f'--set=data.train=["{run.directory}/old.bin"]', join="xy")
    group.wait_for_log("x", "replaying run")
    group.kill("y")
    group.start("a", 0, join="xb")
    group.wait_for_log("a", "waiting for its data: ")
    group.kill("x")
    group.start("b", 1, join="a")
    group.wait_for_step("b", len(group.read_commits("a")) + 5, run_count=2)
    assert "returning to the fork" in group.read_log("b")


def test_a_fork_asks_running_workers_that_it_does_not_join(group):
    """Worker d has a's directory, and knows only b."""
    group.edit_config({"model.layers_per_stage": [1, 1, 1]})
    group.start_workers({**STAGES, "c": 2}, join="abc")
    group.wait_for_step("a", 7)
    group.kill("a")
    group.get_directory("a").rename(group.get_directory("d"))
    group.start("d", 0, join="b")
    group.wait_for_step("d", len(group.read_commits("b")) + 1)
    group.fork("d", LONGER_RUN, "--fork-at=5")
    group.wait_for_step("c", 7, run_count=2)


def prepare_corpus(run, name, vocab_size):
    """Returns the data settings."""
    check_success(run_farpipe("prepare", REPOSITORY / "LICENSE", "--vocab-size", vocab_size,
                              "--output", run.directory / name, "--validation-fraction=0.1"))
    return {"data.train": [f"{run.directory}/{name}/train_*.bin"], "data.validation": []}


def test_workers_without_a_stage_refuse_the_data_of_another_tokenizer(run):
    """Only worker b has recorded the run's tokenizer, and it does not check the data."""
    group = WorkerGroup(run, {**ENDLESS_RUN, **ALL_SNAPSHOTS, "model.vocab_size": 320,
                              **prepare_corpus(run, "corpus", 300)})
    other_data = format_overrides(prepare_corpus(run, "other_corpus", 310))
    group.start("b", None)
    group.wait_for_step("b", 7)
    group.kill("b")
    shutil.copytree(group.get_directory("b"), group.get_directory("a"))
    shutil.rmtree(run.directory / "corpus")
    for name in ("tokenizer", "inputs"):
        shutil.rmtree(group.get_directory("a") / name)
    group.start("b", 1)
    for options in [["--paused"], []]:
        group.start("a", None, *options)
        result = group.query("fork", "a", "--fork-at=5", *other_data)
        assert result.returncode == 1 and "another tokenizer" in result.stderr
        group.kill("a")
    assert list_fork_steps(group, "a") == list_fork_steps(group, "b") == []


def test_a_fork_is_refused_if_its_stages_no_longer_fit(run):
    group = WorkerGroup(run, ENDLESS_RUN)
    limit_mib = group.find_min_memory_mib(None, "--set=training.microbatch_size=512") + 2
    group.start("a", None, f"--memory-mib={limit_mib}")
    group.wait_for_step("a", 3)
    result = group.query("fork", "a", "--set=training.microbatch_size=512")
    assert result.returncode == 1 and "room for only 1 of the 2 stages" in result.stderr
    group.wait_for_step("a", group.fork("a", {"training.microbatches": 4}) + 2, run_count=2)


def test_the_first_worker_without_a_stage_restarts_without_the_data(run):
    group = WorkerGroup(run, {**ENDLESS_RUN, **FIXED_STAGES})
    group.start("a", None)
    group.wait_for_step("a", 3)
    group.wait_for_step("a", group.fork("a", {"training.microbatches": 4}) + 2, run_count=2)
    group.kill("a")
    group.start("a", None, '--set=data.train=["/nonexistent/train.bin"]')
    group.start("b", 0)
    group.wait_for_step("a", len(group.read_commits("a")) + 5, run_count=2)
