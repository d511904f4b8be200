"""Added tokens that only the tokenizer settings list, in forks, prompts and SentencePiece data."""

import json
import shutil

import pytest

import test_exported_tokenizers
from launched_run import run_farpipe
from test_added_tokens import create_added_token, generate_text, update_json
from test_exported_tokenizers import (PARSE, TEXTS, create_settings, fork_run, prepare_texts,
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
    assert rows == split_documents(tokens)


def test_named_special_tokens_have_the_ids_of_transformers(tmp_path, sources):
    additional = "additional_special_tokens"
    cases = {
        "pad": ({"pad_token": "<b>", additional: ["<a>"]}, {}),
        "image": ({"video_token": "<b>", "image_token": "<a>"}, {}),
        "table": ({"extra_special_tokens": {"video_token": "<b>", "image_token": "<a>"}}, {}),
        "both": ({additional: ["<a>"]}, {additional: ["<b>"]}),
        "extra": ({additional: ["<b>"]}, {"extra_special_tokens": ["<a>"]})}
    texts = [f"<a>{text}<b>" for text in TEXTS]
    documents, calls = [], []
    for name, (config, token_map) in cases.items():
        checkpoint = shutil.copytree(sources / "chat", tmp_path / name / "checkpoint")
        update_json(checkpoint / "tokenizer_config.json", config)
        update_json(checkpoint / "special_tokens_map.json", token_map)
        directory = checkpoint.parent
        tokens = prepare_texts(checkpoint, directory / "corpus", [PARSE], texts)
        train_model(directory, "run", create_settings(directory, "checkpoint", ["corpus"]))
        export = export_model(directory / "run", directory / "export")
        documents += [split_documents(tokens)] * 2
        calls += [["describe_export", path, texts] for path in [checkpoint, export]]
    assert [sorted(result["rows"]) for result in call_client("chat_client.py", calls)] == documents


def test_data_with_a_token_without_an_embedding_is_refused(tmp_path, sources):
    checkpoint = copy_checkpoint(
        sources / "chat", tmp_path / "checkpoint",
        [create_added_token(f"<pad{index}>", True) for index in range(THINK_ID, VOCAB_SIZE + 1)])
    prepare_texts(checkpoint, tmp_path / "corpus", [PARSE],
                  [f"<pad{VOCAB_SIZE}>{text}" for text in TEXTS])
    result = run_training(tmp_path, "run", create_settings(tmp_path, "checkpoint", ["corpus"]))
    assert f"token {VOCAB_SIZE} at position" in result.stderr


def test_sentencepiece_checkpoint_with_a_legacy_pad_token_trains(tmp_path, sources):
    checkpoint = shutil.copytree(sources / "pieces", tmp_path / "checkpoint")
    update_json(checkpoint / "added_tokens.json", {"<pad>": THINK_ID})
    update_json(checkpoint / "tokenizer_config.json", {"pad_token": "<pad>"})
    tokens = prepare_texts(checkpoint, tmp_path / "corpus", [], THINK_TEXTS)
    train_model(tmp_path, "run", create_settings(tmp_path, "checkpoint", ["corpus"]))
    assert encode_with_export(tmp_path) == split_documents(tokens)


def test_mixture_error_names_the_corpus_without_the_added_tokens(tmp_path, sources):
    checkpoint = copy_checkpoint(sources / "chat", tmp_path / "checkpoint",
                                 [create_added_token("<think>", False)])
    prepare_texts(sources / "chat", tmp_path / "old", [])
    prepare_texts(checkpoint, tmp_path / "new", [], THINK_TEXTS)
    for corpora in [["old", "new"], ["new", "old"]]:
        result = run_training(tmp_path, "run", create_settings(tmp_path, "checkpoint", corpora))
        assert f"prepare the corpus of {tmp_path}/old/" in result.stderr
        assert f"again, with --tokenizer {tmp_path}/new/tokenizer.json" in result.stderr


def test_fork_adopts_an_added_token_of_the_recorded_settings(tmp_path, sources):
    """Release 0.3.0 recorded such settings beside a tokenizer.json without the token."""
    checkpoint = copy_checkpoint(sources / "chat", tmp_path / "checkpoint",
                                 [create_added_token("<think>", False)])
    prepare_texts(sources / "chat", tmp_path / "first", [])
    train_model(tmp_path, "run", create_settings(sources, "chat", ["first"]))
    shutil.rmtree(tmp_path / "run/inputs")
    shutil.copy(checkpoint / "tokenizer_config.json", tmp_path / "run/tokenizer/tokenizer_source")
    tokens = prepare_texts(checkpoint, tmp_path / "second", [], THINK_TEXTS)
    result = fork_run(tmp_path, f'data.train=["{tmp_path}/second/train_*.bin"]',
                      f'data.validation=["{tmp_path}/second/val_*.bin"]')
    assert result.returncode == 0, result.stderr
    assert encode_with_export(tmp_path) == split_documents(tokens)
    recorded = json.loads((tmp_path / "run/tokenizer/tokenizer.json").read_text())
    assert recorded["added_tokens"][-1]["content"] == "<think>"
    assert generate_text(tmp_path / "run", "x <think> y", 1).startswith("x <think> y")
