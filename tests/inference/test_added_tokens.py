"""Added tokens and tokenizer settings in `prepare`, `generate` and `export`."""

import json
import shutil

import test_exported_tokenizers
from known_bugs import expect_failure
from launched_run import check_success, run_farpipe
from test_exported_tokenizers import (BASE_END, PARSE, TEXTS, create_settings, prepare_texts,
                                      split_documents)
from trained_run import call_client, export_model, requires_transformers, train_model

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
    with expect_failure("T76"):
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
    with expect_failure("T77"):
        assert sorted(description["rows"]) == split_documents(tokens)


def test_generate_encodes_a_chat_prompt_like_the_export(tmp_path, sources):
    prepare_texts(sources / "chat", tmp_path / "corpus", [BASE_END], TEXTS)
    train_model(tmp_path, "run", create_settings(sources, "chat", ["corpus"]))
    export = export_model(tmp_path / "run", tmp_path / "export")
    prompt = "<|im_start|>user\nHi<|im_end|>\n"
    [expected] = call_client("chat_client.py", [["generate_text", export, prompt, 4]])
    actual = generate_text(tmp_path / "run", prompt, 4)
    with expect_failure("T78"):
        assert actual.replace("<|im_start|>", "").replace("<|im_end|>", "") == expected
