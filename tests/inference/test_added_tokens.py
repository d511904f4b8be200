"""Added tokens and tokenizer settings in `prepare`, `generate` and `export`."""

import json
import shutil

import pytest

import test_exported_tokenizers
from launched_run import check_success, run_farpipe
from test_exported_tokenizers import (BASE_END, PARSE, TEXTS, create_settings, fork_run,
                                      prepare_texts, split_documents)
from trained_run import (TEXT_PATH, call_client, export_model, requires_transformers, run_training,
                         train_model)

pytestmark = requires_transformers
sources = test_exported_tokenizers.sources


def create_added_token(content, is_special):
    return {"content": content, "special": is_special, "single_word": False, "lstrip": False,
            "rstrip": False, "normalized": False}


def generate_text(directory, prompt, token_count):
    return check_success(run_farpipe("generate", directory, "--prompt", prompt, "--threads=1",
                                     "--temperature=0", "--max-tokens", token_count)).stdout[:-1]


def test_generate_prints_special_byte_tokens(tmp_path, sources):
    pieces = ["</s>", *[f"<0x{byte:02X}>" for byte in range(256)], *map(chr, range(32, 127))]
    (tmp_path / "tokenizer.json").write_text(json.dumps({
        "added_tokens": [{"id": index, **create_added_token(piece, True)}
                         for index, piece in enumerate(pieces[:257])],
        "model": {"type": "BPE", "merges": [], "byte_fallback": True,
                  "vocab": {piece: index for index, piece in enumerate(pieces)}},
        "decoder": {"type": "ByteFallback"}}))
    prepare_texts(tmp_path, tmp_path / "corpus", ["--end-token=</s>"])
    train_model(tmp_path, "run", create_settings(sources, {}, ["corpus"]))
    prompt = "caf\u00e9\nbar"
    text = generate_text(tmp_path / "run", prompt, 1)
    assert text.startswith(prompt)


def test_overwrite_discards_the_previous_tokenizer_config(tmp_path, sources):
    shutil.copytree(sources / "unigram", tmp_path / "previous")
    path = tmp_path / "previous/tokenizer_config.json"
    path.write_text(json.dumps({**json.loads(path.read_text()), "chat_template": "previous"}))
    prepare_texts(tmp_path / "previous", tmp_path / "corpus", [])
    prepare_texts(sources / "lone", tmp_path / "corpus", [BASE_END, "--overwrite"])
    train_model(tmp_path, "run", create_settings(sources, {}, ["corpus"]))
    export = export_model(tmp_path / "run", tmp_path / "export")
    config = json.loads((export / "tokenizer_config.json").read_text())
    assert config.get("chat_template") is None


def test_prepare_uses_added_tokens_of_tokenizer_config(tmp_path, sources):
    shutil.copytree(sources / "chat", tmp_path / "checkpoint")
    path = tmp_path / "checkpoint/tokenizer_config.json"
    path.write_text(json.dumps({**json.loads(path.read_text()), "added_tokens_decoder": {
        "380": create_added_token("<think>", False)}}))
    texts = [f"<think>{text}" for text in TEXTS]
    tokens = prepare_texts(tmp_path / "checkpoint", tmp_path / "corpus", [PARSE], texts)
    train_model(tmp_path, "run", create_settings(tmp_path, "checkpoint", ["corpus"]))
    export = export_model(tmp_path / "run", tmp_path / "export")
    [description] = call_client("chat_client.py", [["describe_export", export, texts]])
    assert sorted(description["rows"]) == split_documents(tokens)


def test_generate_encodes_a_chat_prompt_like_the_export(tmp_path, sources):
    prepare_texts(sources / "chat", tmp_path / "corpus", [BASE_END], TEXTS)
    train_model(tmp_path, "run", create_settings(sources, "chat", ["corpus"]))
    export = export_model(tmp_path / "run", tmp_path / "export")
    prompt = "<|im_start|>user\nHi<|im_end|>\n"
    [expected] = call_client("chat_client.py", [["generate_text", export, prompt, 4]])
    actual = generate_text(tmp_path / "run", prompt, 4)
    assert actual.replace("<|im_start|>", "").replace("<|im_end|>", "") == expected


def update_json(path, values):
    previous = json.loads(path.read_text()) if path.exists() else {}
    path.write_text(json.dumps({**previous, **values}))


def test_generate_parses_the_chat_prompt_of_a_sentencepiece_checkpoint(tmp_path, sources):
    checkpoint = shutil.copytree(sources / "pieces", tmp_path / "checkpoint")
    update_json(checkpoint / "tokenizer_config.json",
                {"added_tokens_decoder": {"380": create_added_token("<|user|>", True)}})
    prepare_texts(checkpoint, tmp_path / "corpus", [])
    train_model(tmp_path, "run", create_settings(tmp_path, "checkpoint", ["corpus"]))
    export = export_model(tmp_path / "run", tmp_path / "export")
    prompt = "<|user|>Hi<|endoftext|>The"
    [expected] = call_client("chat_client.py", [["generate_text", export, prompt, 2]])
    assert generate_text(tmp_path / "run", prompt, 2) == expected


def test_every_list_of_added_tokens_gives_the_ids_of_transformers(tmp_path, sources):
    cases = {
        "legacy": ("added_tokens.json", {"<b>": 381, "<a>": 380}),
        "map": ("special_tokens_map.json", {"additional_special_tokens": ["<b>", "<a>"]}),
        "flags": ("tokenizer_config.json", {"added_tokens_decoder": {
            "1": {**create_added_token("<|im_start|>", True), "rstrip": True},
            "1000": create_added_token("<a>", False), "390": create_added_token("<b>", True)}})}
    texts = [f"<|im_start|> <a>{text}<b>" for text in TEXTS]
    documents, calls = [], []
    for name, (file_name, values) in cases.items():
        checkpoint = shutil.copytree(sources / "chat", tmp_path / name / "checkpoint")
        update_json(checkpoint / file_name, values)
        directory = checkpoint.parent
        tokens = prepare_texts(checkpoint, directory / "corpus", [PARSE], texts)
        assert tokens.count(380) == tokens.count(381) == len(texts), name
        if name == "legacy":  # The headers of the shards must identify the checkpoint's tokenizer.
            (directory / "corpus/tokenizer.json").unlink()
        train_model(directory, "run", create_settings(directory, "checkpoint", ["corpus"]))
        export = export_model(directory / "run", directory / "export")
        documents += [split_documents(tokens)] * 2
        calls += [["describe_export", path, texts] for path in [checkpoint, export]]
    assert [sorted(result["rows"]) for result in call_client("chat_client.py", calls)] == documents


def test_data_without_an_added_token_of_the_checkpoint_is_refused(tmp_path, sources):
    checkpoint = shutil.copytree(sources / "chat", tmp_path / "checkpoint")
    update_json(checkpoint / "tokenizer_config.json",
                {"added_tokens_decoder": {"380": create_added_token("<think>", False)}})
    prepare_texts(sources / "chat", tmp_path / "other", [], [f"<think>{text}" for text in TEXTS])
    result = run_training(tmp_path, "refused", create_settings(tmp_path, "checkpoint", ["other"]))
    assert 'add "<think>" as token 380' in result.stderr
    prepare_texts(checkpoint, tmp_path / "corpus", [])
    train_model(tmp_path, "run", create_settings(tmp_path, "checkpoint", ["corpus"]))
    result = fork_run(tmp_path, f'data.train=["{tmp_path}/other/train_*.bin"]',
                      f'data.validation=["{tmp_path}/other/val_*.bin"]')
    assert 'add "<think>" as token 380' in result.stderr


def test_special_tokens_map_does_not_override_the_exported_end_token(tmp_path, sources):
    checkpoint = shutil.copytree(sources / "chat", tmp_path / "checkpoint")
    update_json(checkpoint / "special_tokens_map.json", {"eos_token": "<|im_end|>"})
    prepare_texts(checkpoint, tmp_path / "corpus", [BASE_END])
    train_model(tmp_path, "run", create_settings(sources, {}, ["corpus"]))
    export = export_model(tmp_path / "run", tmp_path / "export")
    [description] = call_client("chat_client.py", [["describe_export", export, ["a"]]])
    assert description["end_token"] == "<|endoftext|>"


@pytest.mark.parametrize("tokenizer", ["own", "other", "trained"])
def test_overwrite_keeps_the_tokenizer_of_a_checkpoint(tmp_path, sources, tokenizer):
    checkpoint = shutil.copytree(sources / "chat", tmp_path / "checkpoint")
    if tokenizer != "other":
        shutil.copy(sources / "pieces/tokenizer.model", checkpoint)
    expected = {path: path.read_bytes() for path in checkpoint.iterdir()}
    options = {"own": ["--tokenizer", checkpoint / "tokenizer.json"],
               "other": ["--tokenizer", sources / "lone/tokenizer.json", BASE_END],
               "trained": ["--vocab-size", 400]}[tokenizer]
    result = run_farpipe("prepare", TEXT_PATH, "--output", checkpoint, "--overwrite", *options)
    assert "belongs to a checkpoint" in result.stderr
    assert {path: path.read_bytes() for path in checkpoint.iterdir()} == expected


def test_leftover_tokenizer_json_ignores_the_end_token_of_the_next_corpus(tmp_path, sources):
    expected = prepare_texts(sources / "template", tmp_path / "corpus", [])
    prepare_texts(sources / "pieces", tmp_path / "corpus", [BASE_END, "--overwrite"])
    assert prepare_texts(tmp_path / "corpus", tmp_path / "next", []) == expected


def test_sentencepiece_data_without_an_added_token_is_refused(tmp_path, sources):
    prepare_texts(sources / "pieces", tmp_path / "first", [])
    train_model(tmp_path, "run", create_settings(sources, "pieces", ["first"]))
    checkpoint = export_model(tmp_path / "run", tmp_path / "checkpoint")
    path = (checkpoint / "tokenizer.json").rename(tmp_path / "tokenizer.json")
    update_json(path, {"added_tokens": [*json.loads(path.read_text())["added_tokens"],
                                        {"id": 380, **create_added_token("<think>", False)}]})
    prepare_texts(checkpoint, tmp_path / "corpus", [])
    path.rename(checkpoint / "tokenizer.json")
    result = run_training(tmp_path, "refused", create_settings(tmp_path, "checkpoint", ["corpus"]))
    assert 'add "<think>" as token 380' in result.stderr
