"""Every site can export each run of a history with that run's tokenizer and chat template."""

import json
import shutil
import tarfile

import pytest
import released_tokenizers
from fork_helpers import ALL_SNAPSHOTS, fork_directory, train_commits
from launched_run import (ENDLESS_RUN, FIXED_STAGES, check_success, create_workers, run_farpipe,
                          wait_until)
from tokenizer_corpora import CHAT_TEMPLATE, write_chat_corpus, write_text_corpus
from worker_cluster import FixedAddressGroup

TEXT_EXPORT = {"chat_template": None, "eos_token_id": 0}
CHAT_EXPORT = {"chat_template": CHAT_TEMPLATE, "eos_token_id": 2}


@pytest.fixture
def text(run):
    return write_text_corpus(run.directory)


@pytest.fixture
def chats(run):
    return write_chat_corpus(run.directory)


@pytest.fixture
def group(run, text):
    """With fixed stages, a worker of stage 1 never opens the data."""
    group = FixedAddressGroup(run, {**text, **ENDLESS_RUN, **FIXED_STAGES, **ALL_SNAPSHOTS})
    group.start("a", 0, join="ab")
    group.start("b", 1, join="ab", site="west")
    group.wait_for_step("b", 12)
    return group


def run_export(run, *arguments):
    shutil.rmtree(run.directory / "model", ignore_errors=True)
    return run_farpipe("export", *arguments, "--output", run.directory / "model")


def describe_export(run, *arguments):
    assert not check_success(run_export(run, *arguments)).stderr
    model = run.directory / "model"
    end_ids = json.loads((model / "config.json").read_text())["eos_token_id"]
    return {"chat_template": json.loads((model / "tokenizer_config.json").read_text())
            .get("chat_template"), "eos_token_id": end_ids[0] if type(end_ids) is list else end_ids}


def find_chat_object(directory):
    return next((path for path in directory.glob("inputs/" + "?" * 32)
                 if CHAT_TEMPLATE.encode() in path.read_bytes()), None)


def flip_bit(path):
    content = bytearray(path.read_bytes())
    content[len(content) // 2] ^= 1
    path.write_bytes(content)


def finish_run(group, name, *fork_options):
    """Ends the run a few steps later, and returns the exit statuses."""
    group.fork(name, {"training.steps": len(group.read_commits(name)) + 300}, *fork_options)
    statuses = set(group.wait_for_exit())
    assert "The final step is in each of the sites east, west." in group.read_log(name)
    return statuses


@pytest.mark.sanitized
def test_site_without_data_exports_the_template_of_each_run(run, group, chats):
    group.fork("a", {**chats, "training.steps": 20}, "--fork-at", 10)
    assert group.wait_for_exit() == [0, 0]
    assert "each of the sites east, west" in group.read_log("b").splitlines()[-1]
    for name in "ab":
        assert describe_export(run, group.get_directory(name)) == CHAT_EXPORT
        assert describe_export(run, group.get_directory(name), "--step", 10) == TEXT_EXPORT


def test_site_that_missed_the_fork_gets_the_template(run, group, chats):
    group.start("c", 1)
    group.wait_for_status("a", lambda status: any(
        worker["name"] == "c" and worker["state"] in ("computing", "standby")
        for worker in status["workers"]), "c is current")
    group.kill("b")
    step = group.fork("a", chats)
    group.wait_for_step("a", step + 5)
    group.start("b", 1, site="west")
    group.wait_for_step("b", step + 5)
    assert finish_run(group, "a") == {0}
    assert describe_export(run, group.get_directory("b")) == CHAT_EXPORT


def test_rollback_restores_the_earlier_template(run, group, text, chats):
    group.fork("a", chats, "--fork-at", 10)
    wait_until(lambda: find_chat_object(group.get_directory("b")), "b has the chats' tokenizer")
    group.fork("a", {**text, "training.steps": 12}, "--fork-at", 5)
    assert group.wait_for_exit() == [0, 0]
    assert describe_export(run, group.get_directory("b")) == TEXT_EXPORT


def test_template_outlasts_every_machine(run, group, text, chats):
    group.fork("a", chats, "--fork-at", 10)
    group.wait_for_step("b", 16)
    group.fork("a", text, "--fork-at", 15)
    shutil.rmtree(run.directory / "chats")
    for new_name, stage, site in [("c", 0, "east"), ("d", 1, "west")]:
        group.start(new_name, stage, site=site)
    for name in "cd":
        group.wait_for_step(name, len(group.read_commits("a")) + 10)
        wait_until(lambda: find_chat_object(group.get_directory(name)), f"{name} has the template")
    group.kill("a", "b")
    # The first snapshots may have left with a and b, which were half of the workers.
    assert finish_run(group, "c", "--force") <= {0, 5}
    for name in "cd":
        assert describe_export(run, group.get_directory(name)) == CHAT_EXPORT


def test_damaged_copy_is_fetched_again(run, group, chats):
    group.fork("a", chats)
    path = wait_until(lambda: find_chat_object(group.get_directory("b")), "b has the template")
    expected_content = path.read_bytes()
    group.kill("b")
    flip_bit(path)
    shutil.rmtree(group.get_directory("b") / "tokenizer")
    group.start("b", 1, site="west")
    wait_until(lambda: path.read_bytes() == expected_content, "b has repaired its copy")


@pytest.mark.parametrize("damage", ["flipped_bit", "no_object", "no_reference"])
def test_export_names_a_lost_tokenizer(run, text, chats, damage):
    run.configure([], {**text, "training.steps": 5})
    train_commits(run)
    directory = run.directory / "train"
    fork_directory(directory, settings={**chats, "training.steps": 7})
    train_commits(run)
    (run.directory / "chats").rename(run.directory / "moved")
    shutil.rmtree(directory / "tokenizer")
    path = find_chat_object(directory)
    if damage == "flipped_bit":
        flip_bit(path)
        result = run_farpipe("verify", directory)
        assert result.returncode == 1 and path.name in result.stdout + result.stderr
    elif damage == "no_object":
        path.unlink()
    else:
        next(directory.glob(f"inputs/tokenizer-*-{path.name}")).unlink()
    result = run_export(run, directory)
    assert result.returncode == 1 and not (run.directory / "model").exists()
    assert ("inputs/tokenizer-" if damage == "no_reference" else path.name) in result.stderr
    assert describe_export(run, directory, "--step", 5) == TEXT_EXPORT
    assert describe_export(run, directory, "--tokenizer",
                           run.directory / "moved/tokenizer.json") == CHAT_EXPORT
    (run.directory / "moved").rename(run.directory / "chats")
    train_commits(run)
    (run.directory / "chats").rename(run.directory / "moved")
    assert describe_export(run, directory) == CHAT_EXPORT


@pytest.mark.parametrize("is_data_worker_late", [False, True])
def test_stale_record_of_release_031_is_replaced(run, chats, is_data_worker_late):
    group = FixedAddressGroup(run, {**chats, **released_tokenizers.SETTINGS})
    with tarfile.open(released_tokenizers.ARCHIVE_PATH) as archive:
        archive.extractall(run.directory)
    east, west = map(group.get_directory, "ab")
    (run.directory / "chats").rename(run.directory / "moved")
    result = run_export(run, west)
    assert result.returncode == 1 and "for another run of the history" in result.stderr
    assert describe_export(run, west, "--tokenizer",
                           run.directory / "moved/tokenizer.json") == CHAT_EXPORT
    assert describe_export(run, west, east) == CHAT_EXPORT
    assert describe_export(run, east, "--step", 10) == TEXT_EXPORT
    (run.directory / "moved").rename(run.directory / "chats")
    if is_data_worker_late:
        group.start_paused({"b": 1}, site="west", join="ab")
        wait_until((west / "inputs/converted").exists, "b has converted its record")
        group.stop_workers("b")
    released_tokenizers.start_workers(group)
    assert group.wait_for_exit() == [0, 0]
    assert describe_export(run, west) == CHAT_EXPORT
    assert describe_export(run, west, "--step", 10) == TEXT_EXPORT
    assert list(west.glob("inputs/files-*"))


def test_partial_record_is_not_exported(run, text, chats):
    run.configure([], {**chats, "training.steps": 5})
    train_commits(run)
    directory = run.directory / "train"
    fork_directory(directory, settings={**text, "training.steps": 7})
    # The fork starts without the parent's settings.
    shutil.rmtree(directory / "tokenizer")
    find_chat_object(directory).unlink()
    train_commits(run)
    result = run_export(run, directory)
    assert result.returncode == 1 and not (run.directory / "model").exists()
    assert describe_export(run, directory, "--tokenizer",
                           run.directory / "chats/tokenizer.json") == CHAT_EXPORT


def test_fork_into_a_directory_takes_intact_inputs(run, chats):
    run.configure(create_workers([1, 1, 1]), {**chats, "training.steps": 4})
    assert run.start_launch().wait() == 0
    source = run.get_worker_directory("s0a").parent.parent
    intact_directory = run.get_worker_directory("s0a")
    expected_files = {path.relative_to(intact_directory): path.read_bytes()
                      for name in ("inputs", "data_sources")
                      for path in intact_directory.glob(f"{name}/{'?' * 32}")}
    assert len(expected_files) == 3
    for path in expected_files:
        (source / path).parent.mkdir(exist_ok=True)
        shutil.copy(intact_directory / path, source / path)
        flip_bit(source / path)
    fork_directory(source, settings={"training.steps": 6},
                   arguments=["--output", run.directory / "copy"])
    assert {path: (run.directory / "copy" / path).read_bytes()
            for path in expected_files} == expected_files
