"""Added tokens that only the tokenizer settings list, in forks, prompts and SentencePiece data."""

import shutil

import pytest

import test_exported_tokenizers
from known_bugs import expect_failure
from launched_run import run_farpipe
from test_added_tokens import create_added_token, generate_text, update_json
from test_exported_tokenizers import (TEXTS, create_settings, fork_run, prepare_texts,
                                      split_documents)
from trained_run import (VOCAB_SIZE, call_client, export_model, requires_transformers, run_training,
                         train_model)

pytestmark = requires_transformers
sources = test_exported_tokenizers.sources

THINK_ID = 380
THINK_TEXTS = [f"x <think> {text}" for text in TEXTS]


def copy_checkpoint(source, destination, added_tokens):
    """Lists `added_tokens` in tokenizer_config.json, with IDs from THINK_ID."""
    shutil.copytree(source, destination)
    update_json(destination / "tokenizer_config.json",
                {"added_tokens_decoder": dict(enumerate(added_tokens, THINK_ID))})
    return destination


def encode_with_export(directory):
    export = export_model(directory / "run", directory / "export")
    [description] = call_client("chat_client.py", [["describe_export", export, THINK_TEXTS]])
    return sorted(description["rows"])


def test_fork_to_data_with_an_added_token_is_refused_or_exported(tmp_path, sources):
    extended = copy_checkpoint(sources / "chat", tmp_path / "extended",
                               [create_added_token("<think>", False)])
    tokens = prepare_texts(extended, tmp_path / "second", [], THINK_TEXTS)
    assert tokens.count(THINK_ID) == len(THINK_TEXTS)
    prepare_texts(sources / "chat", tmp_path / "first", [])
    train_model(tmp_path, "run", create_settings(sources, "chat", ["first"]))
    result = fork_run(tmp_path, f'data.train=["{tmp_path}/second/train_*.bin"]',
                      f'data.validation=["{tmp_path}/second/val_*.bin"]')
    if result.returncode != 0:
        assert "tokenizer" in result.stderr
        return
    rows = encode_with_export(tmp_path)
    with expect_failure("T103", is_deterministic=False):
        assert rows == split_documents(tokens)


@pytest.mark.parametrize("source_name", ["chat", "pieces"])
def test_unused_special_token_without_an_embedding_is_accepted(tmp_path, sources, source_name):
    """The last added token has the ID VOCAB_SIZE, and occurs in neither the data nor the prompt."""
    checkpoint = copy_checkpoint(
        sources / source_name, tmp_path / "checkpoint",
        [create_added_token(f"<pad{index}>", True) for index in range(THINK_ID, VOCAB_SIZE + 1)])
    assert max(prepare_texts(checkpoint, tmp_path / "corpus", [])) < THINK_ID
    result = run_training(tmp_path, "run", create_settings(tmp_path, "checkpoint", ["corpus"]))
    if result.returncode == 0:
        generate_text(tmp_path / "run", "Hi", 1)
        result = run_farpipe("generate", tmp_path / "run", "--prompt=<|im_start|>Hi",
                             "--max-tokens=1", "--threads=1")
    with expect_failure("T104", is_deterministic=False):
        assert result.returncode == 0, result.stderr


def test_sentencepiece_settings_with_an_added_token_are_refused_or_used(tmp_path, sources):
    checkpoint = copy_checkpoint(sources / "pieces", tmp_path / "checkpoint",
                                 [create_added_token("<think>", False)])
    tokens = prepare_texts(checkpoint, tmp_path / "corpus", [], THINK_TEXTS)
    result = run_training(tmp_path, "run", create_settings(tmp_path, "checkpoint", ["corpus"]))
    if result.returncode != 0:
        assert "<think>" in result.stderr
        return
    rows = encode_with_export(tmp_path)
    with expect_failure("T105", is_deterministic=False):
        assert rows == split_documents(tokens)
