"""A fork to chats never yields an export with the settings of other data."""

import json
import os
import shutil

import pytest
from fork_helpers import fork_directory, run_fork, train_commits
from launched_run import check_success, run_farpipe
from test_recorded_tokenizers import CHAT_EXPORT, describe_export, run_export
from tokenizer_corpora import CHAT_TEMPLATE, write_chat_corpus, write_text_corpus
from worker_cluster import FixedAddressGroup

PEER_PYTHON = os.environ.get("FARPIPE_PEER_PYTHON")


def prepare_corpus(run, source, *options):
    """Unlike those of `source`, these shards name their tokenizer in their headers."""
    path = run.directory / f"{source}.jsonl"
    path.write_text("".join(json.dumps({"text": source + "abc" * index}) + "\n"
                            for index in range(60)))
    check_success(run_farpipe(
        "prepare", path, "--tokenizer", run.directory / source / "tokenizer_source/tokenizer.json",
        "--validation-fraction", 0.2, "--output", run.directory / f"prepared_{source}", *options))
    return get_data_settings(run.directory / f"prepared_{source}")


def get_data_settings(directory):
    return {"data.train": [f"{directory}/train*.bin"], "data.validation": [f"{directory}/val*.bin"]}


@pytest.mark.skipif(not PEER_PYTHON, reason="a tokenizer.json needs FARPIPE_PEER_PYTHON")
@pytest.mark.parametrize("is_mixed", [False, True])
def test_shards_of_chats_without_their_tokenizer_are_not_exported(run, monkeypatch, is_mixed):
    monkeypatch.setenv("FARPIPE_PYTHON", PEER_PYTHON)
    write_text_corpus(run.directory)
    write_chat_corpus(run.directory)
    text = prepare_corpus(run, "text", *(["--end-token=<|im_end|>"] if is_mixed else []))
    chats = prepare_corpus(run, "chats", "--parse-special-tokens")
    shutil.copytree(run.directory / "prepared_chats", run.directory / "shards",
                    ignore=lambda _, names: [name for name in names if not name.endswith(".bin")])
    shards = get_data_settings(run.directory / "shards")
    for settings in (chats, shards) if is_mixed else ():
        settings["data.train"] += text["data.train"]
    run.configure([], {**text, "training.steps": 2})
    train_commits(run)
    directory = run.directory / "train"
    fork_directory(directory, settings={**shards, "training.steps": 4})
    train_commits(run)
    result = run_export(run, directory)
    assert result.returncode == 1 and "--tokenizer" in result.stderr
    assert describe_export(run, directory, "--tokenizer",
                           run.directory / "prepared_chats/tokenizer.json") == CHAT_EXPORT
    fork_directory(directory, settings={**chats, "training.steps": 6})
    train_commits(run)
    assert describe_export(run, directory) == CHAT_EXPORT


@pytest.mark.parametrize("is_address", [False, True])
def test_equal_tokens_with_another_template_are_refused(run, is_address):
    chats = write_chat_corpus(run.directory)
    shutil.copytree(run.directory / "chats", run.directory / "corrected")
    for path in (run.directory / "corrected").rglob("tokenizer_config.json"):
        path.write_text(path.read_text().replace(CHAT_TEMPLATE, "corrected"))
    group = FixedAddressGroup(run, {**chats, "training.steps": 2}, names="a")
    settings = {**get_data_settings(run.directory / "corrected"), "training.steps": 4}
    if is_address:
        group.start("a", None)
        assert group.wait_for_exit() == [0]
        group.start_paused({"a": None})
        result = run_fork(group.get_directory("a"), None, settings, group.secret_option)
    else:
        train_commits(run)
        result = run_fork(run.directory / "train", settings=settings)
    assert result.returncode == 1 and "different chat templates" in result.stderr
