"""The libraries that read an export give a text the IDs of training."""

import array
import json
import pathlib
import shutil
import tarfile

import pytest

import test_exported_tokenizers
from known_bugs import expect_failure
from launched_run import check_success, run_farpipe
from test_added_token_limits import THINK_TEXTS, copy_checkpoint, encode_with_export
from test_added_tokens import create_added_token, update_json
from test_exported_tokenizers import (BASE_END, PARSE, TEXTS, create_settings, prepare_texts,
                                      split_documents)
from trained_run import (TEXT_PATH, call_client, export_model, prepare_corpus,
                         requires_transformers, run_training, train_model)

pytestmark = requires_transformers
sources = test_exported_tokenizers.sources


def read_json(path):
    return json.loads(path.read_text())


def declare_added_tokens(checkpoint, ids):
    """Adds special tokens to tokenizer.json, in the order of `ids`, a dict from text to ID."""
    path = checkpoint / "tokenizer.json"
    update_json(path, {"added_tokens": read_json(path)["added_tokens"] + [
        {"id": token_id, **create_added_token(text, True)} for text, token_id in ids.items()]})


@pytest.mark.parametrize("ids", [{"<a>": 380, "<end>": 390, "<b>": 391},
                                 {"<a>": 381, "<end>": 382, "<b>": 383},
                                 {"<a>": 381, "<end>": 380, "<b>": 382}])
def test_added_tokens_have_the_ids_of_the_library(tmp_path, sources, ids):
    checkpoint = shutil.copytree(sources / "chat", tmp_path / "checkpoint")
    declare_added_tokens(checkpoint, ids)
    update_json(checkpoint / "config.json", {"eos_token_id": ids["<end>"]})
    update_json(checkpoint / "generation_config.json", {"eos_token_id": ids["<end>"]})
    decoder = {token_id: create_added_token(text, True) for text, token_id in ids.items()}
    update_json(checkpoint / "tokenizer_config.json",
                {"eos_token": "<end>", "added_tokens_decoder": decoder})
    texts = [f"<a>{text}<b>" for text in TEXTS]
    tokens = prepare_texts(checkpoint, tmp_path / "corpus", [PARSE], texts)
    train_model(tmp_path, "run", create_settings(tmp_path, "checkpoint", ["corpus"]))
    export = export_model(tmp_path / "run", tmp_path / "export")
    [[end_id]], description = call_client("chat_client.py", [
        ["encode_texts", checkpoint, ["<end>"]], ["describe_export", export, texts]])
    assert tokens[-1] == end_id == description["stop_ids"] == 381
    assert sorted(description["rows"]) == split_documents(tokens)
    # llama.cpp's converter takes the declared IDs.
    decoder = read_json(export / "tokenizer_config.json")["added_tokens_decoder"]
    assert decoder["381"]["content"] == "<end>"
    assert [token["id"] for token in read_json(export / "tokenizer.json")["added_tokens"]
            if token["content"] == "<end>"] == [381]


def test_added_token_with_the_id_of_another_is_refused(tmp_path, sources):
    checkpoint = shutil.copytree(sources / "chat", tmp_path / "checkpoint")
    model = read_json(checkpoint / "tokenizer.json")["model"]
    model["vocab"]["late"] = 381
    update_json(checkpoint / "tokenizer.json", {"model": model})
    declare_added_tokens(checkpoint, {"<end>": 382})
    result = run_farpipe("prepare", TEXT_PATH, "--tokenizer", checkpoint / "tokenizer.json",
                         "--output", tmp_path / "corpus")
    assert result.returncode == 1 and '"late" and "<end>" the same ID 381' in result.stderr


def test_corpus_with_a_declared_end_id_is_refused(tmp_path, sources):
    """Release 0.3.1 wrote such a corpus."""
    corpus = tmp_path / "corpus"
    prepare_texts(sources / "chat", corpus, [])
    declare_added_tokens(corpus, {"<end>": 390})
    update_json(corpus / "document_tokens.json", {"end_token_id": 390})
    for path in corpus.glob("*.bin"):
        content = path.read_bytes()
        path.write_bytes(content[:12].ljust(1024, b"\0") + content[1024:])
    result = run_training(tmp_path, "run", create_settings(sources, {}, ["corpus"]))
    assert result.returncode == 1 and "reads as token 380" in result.stderr


@pytest.mark.parametrize("options", [[], [PARSE]])
@pytest.mark.parametrize("name", ["decoder", "legacy"])
def test_given_settings_do_not_export_an_untrained_token(tmp_path, sources, name, options):
    lone = tmp_path / "lone"
    lone.mkdir()
    shutil.copy(sources / "chat/tokenizer.json", lone)
    tokens = prepare_texts(lone, tmp_path / "corpus", ["--end-token=<|im_end|>", *options],
                           THINK_TEXTS)
    train_model(tmp_path, "run", create_settings(sources, {}, ["corpus"]))
    checkpoint = tmp_path / "checkpoint"
    if name == "decoder":
        copy_checkpoint(sources / "chat", checkpoint,
                        [create_added_token("<think>", False), create_added_token("<tool>", True)])
    else:
        update_json(shutil.copytree(sources / "chat", checkpoint) / "added_tokens.json",
                    {"<think>": 380})
    export = export_model(tmp_path / "run", tmp_path / "export", "--tokenizer",
                          checkpoint / "tokenizer.json")
    [description] = call_client("chat_client.py", [["describe_export", export,
                                                    ["<tool>", *THINK_TEXTS]]])
    assert sorted(description["rows"][1:]) == split_documents(tokens)
    assert (description["rows"][0] == [381]) == (name == "decoder" and not options)


@pytest.mark.parametrize("name", ["plain", "parsed"])
def test_run_of_release_0_3_0_exports_the_tokens_that_it_trained(tmp_path, sources, name):
    """That release ignored <think> in the added_tokens_decoder of the run's checkpoint.

    It prepared THINK_TEXTS, without and with --parse-special-tokens, and trained one step.
    """
    with tarfile.open(pathlib.Path(__file__).parent / "fixtures/added-tokens-0.3.0.tar.xz") as file:
        file.extractall(tmp_path)
    expected = read_json(tmp_path / name / "tokens.json")
    assert encode_with_export(tmp_path / name) == split_documents(expected)


def prepare_with_trained_tokenizer(directory, adds_space):
    """Up to release 0.3.1, a trained tokenizer added no space."""
    prepare_corpus(directory)
    if adds_space:
        return
    check_success(run_farpipe("prepare", TEXT_PATH, "--vocab-size", 400, "--no-leading-space",
                              "--output", directory / "corpus", "--overwrite", "--threads", 1))


@pytest.mark.parametrize("adds_space", [False, True])
@pytest.mark.parametrize("masks_documents", [False, True])
def test_trained_tokenizer_tells_llama_cpp_what_precedes_a_prompt(tmp_path, masks_documents,
                                                                  adds_space):
    prepare_with_trained_tokenizer(tmp_path, adds_space)
    train_model(tmp_path, "run", {"training.steps": 1, "training.mask_documents": masks_documents,
                                  "data.validation": "corpus/val_*.bin"})
    export = export_model(tmp_path / "run", tmp_path / "export")
    config = read_json(export / "tokenizer_config.json")
    assert config["add_prefix_space"] is adds_space
    assert config.get("add_bos_token", True) != masks_documents
    # transformers advises changing the rules of a large tokenizer unless the version is 5 or later.
    assert read_json(export / "config.json")["transformers_version"] == "5.0.0"


@pytest.mark.parametrize("setting", ["model.qkv_bias", "model.qk_norm", "model.attention_bias"])
def test_export_names_the_llama_cpp_option_if_the_converter_ignores_the_key(tmp_path, setting):
    prepare_with_trained_tokenizer(tmp_path, adds_space=False)
    train_model(tmp_path, "run", {"training.steps": 1, setting: True, "compression.ratio": 1})
    export = tmp_path / "export"
    result = run_farpipe("export", tmp_path / "run", "--output", export)
    assert result.returncode == 0, result.stderr
    is_qwen = read_json(export / "config.json")["model_type"] != "llama"
    assert is_qwen == (setting != "model.attention_bias")
    option = "--override-kv tokenizer.ggml.add_space_prefix=bool:false"
    assert (option in result.stderr) == ("llama-quantize" in result.stderr) == is_qwen
    assert any(option in path.read_text() for path in export.glob("README.md")) == is_qwen


def test_qwen_export_without_a_leading_space_gets_none_in_llama_cpp(tmp_path):
    """Applies the converter's rule, which journal/bug-t205-other-consumers.md has checked."""
    prepare_with_trained_tokenizer(tmp_path, adds_space=False)
    train_model(tmp_path, "run", {"training.steps": 1, "model.qk_norm": True,
                                  "compression.ratio": 1})
    export = export_model(tmp_path / "run", tmp_path / "export")
    assert read_json(export / "tokenizer_config.json")["add_prefix_space"] is False
    [architecture] = read_json(export / "config.json")["architectures"]
    with expect_failure("T205"):
        assert not (architecture.startswith("Qwen") and (export / "tokenizer.model").exists())


def test_new_tokenizer_has_the_space_that_llama_cpp_adds_to_qwen_prompts(tmp_path, sources):
    texts = [*TEXTS, "the", " the", "  the", "\nthe", "\u2581the", "the \u2581"]
    (tmp_path / "texts.jsonl").write_text(
        "".join(json.dumps({"text": text}) + "\n" for text in texts))
    check_success(run_farpipe("prepare", tmp_path / "texts.jsonl", "--vocab-size", 400, "--output",
                              tmp_path / "corpus", "--validation-fraction", 0.2, "--threads", 1))
    train_model(tmp_path, "run", create_settings(
        sources, {"model.qk_norm": True, "training.mask_documents": True}, ["corpus"]))
    result = check_success(run_farpipe("export", tmp_path / "run", "--output", tmp_path / "export"))
    assert "llama.cpp" not in result.stderr and not (tmp_path / "export/README.md").exists()
    assert read_json(tmp_path / "export/tokenizer_config.json")["add_prefix_space"] is True
    tokens = list(array.array("H", b"".join(
        path.read_bytes()[1024:] for path in tmp_path.glob("corpus/*.bin"))))
    [description] = call_client("chat_client.py", [["describe_export", tmp_path / "export", texts]])
    assert sorted(description["rows"]) == split_documents(tokens)
    assert description["texts"] == texts


def test_byte_level_prefix_space_is_kept_for_transformers_4(tmp_path, sources):
    source = shutil.copytree(sources / "lone", tmp_path / "source")
    pre_tokenizer = read_json(source / "tokenizer.json")["pre_tokenizer"]
    update_json(source / "tokenizer.json",
                {"pre_tokenizer": {**pre_tokenizer, "add_prefix_space": True}})
    tokens = prepare_texts(source, tmp_path / "corpus", [BASE_END], THINK_TEXTS)
    train_model(tmp_path, "run", create_settings(sources, {}, ["corpus"]))
    assert encode_with_export(tmp_path) == split_documents(tokens)
    assert read_json(tmp_path / "export/tokenizer_config.json")["add_prefix_space"] is True
