"""Edge cases of prepare, document masks, forks and exports, each with and without its trigger."""

import array
import json
import os
import re
import subprocess

import pytest

import launched_run
import test_exported_tokenizers
from fork_helpers import run_printed_fork
from launched_run import check_success, run_farpipe, wait_until
from test_exported_tokenizers import (BASE_END, PARSE, TEXTS, create_settings, fork_run,
                                      prepare_texts, split_documents)
from trained_run import (PEER_PYTHON, TEXT_PATH, call_client, export_model, requires_transformers,
                         run_training, train_model)

pytestmark = [requires_transformers, pytest.mark.parametrize("has_trigger", [True, False])]
sources = test_exported_tokenizers.sources

# A Llama or Mistral chat model: only tokenizer.json has the added tokens 380 and 381.
CREATE_CHECKPOINT = """
import pathlib, sys, sentencepiece, transformers
directory = pathlib.Path(sys.argv[1])
sentencepiece.SentencePieceTrainer.train(
    input=sys.argv[2], model_prefix=directory / "tokenizer", vocab_size=380, model_type="bpe",
    byte_fallback=True, normalization_rule_name="identity", remove_extra_whitespaces=False)
tokenizer = transformers.LlamaTokenizer.from_pretrained(directory, legacy=False, add_bos_token=True)
tokenizer.add_special_tokens({"eos_token": "<|im_end|>"})
tokenizer.add_special_tokens({"additional_special_tokens": ["<|im_start|>"]})
tokenizer.chat_template = "<|im_start|>user {{ messages[0].content }}<|im_end|>"
tokenizer.save_pretrained(directory)
transformers.LlamaForCausalLM(transformers.LlamaConfig(
    vocab_size=400, hidden_size=32, intermediate_size=32, num_hidden_layers=2,
    num_attention_heads=2, eos_token_id=380)).save_pretrained(directory)
"""


def read_chat_template(directory):
    return json.loads((directory / "tokenizer_config.json").read_text())["chat_template"]


def create_special_token(token_id, content):
    return {"id": token_id, "content": content, "special": True, "single_word": False,
            "lstrip": False, "rstrip": False, "normalized": False}


@pytest.mark.parametrize("is_undone", [False, True])
def test_export_has_the_chat_template_of_its_step(tmp_path, sources, has_trigger, is_undone):
    prepare_texts(sources / "chat", tmp_path / "first", [])
    prepare_texts(sources / ("template" if has_trigger else "chat"), tmp_path / "second", [PARSE],
                  [f"{text}<|im_end|>reply<|im_end|>" for text in TEXTS])
    train_model(tmp_path, "run", create_settings(sources, "chat", ["first"]))
    before = export_model(tmp_path / "run", tmp_path / "before")
    check_success(fork_run(tmp_path, f'data.train=["{tmp_path}/second/train_*.bin"]',
                           f'data.validation=["{tmp_path}/second/val_*.bin"]'))
    if is_undone:
        check_success(fork_run(tmp_path, f'data.train=["{tmp_path}/first/train_*.bin"]',
                               f'data.validation=["{tmp_path}/first/val_*.bin"]'))
    after = export_model(tmp_path / "run", tmp_path / "after", "--step", 2 if is_undone else 1)
    expected, actual = read_chat_template(before), read_chat_template(after)
    assert actual == expected


def test_fork_between_chat_templates_is_refused(tmp_path, sources, has_trigger):
    prepare_texts(sources / "chat", tmp_path / "first", [PARSE])
    prepare_texts(sources / ("template" if has_trigger else "chat"), tmp_path / "second", [PARSE],
                  [f"{text}<|im_end|>reply<|im_end|>" for text in TEXTS])
    train_model(tmp_path, "run", create_settings(sources, "chat", ["first"]))
    before = export_model(tmp_path / "run", tmp_path / "before")
    result = fork_run(tmp_path, f'data.train=["{tmp_path}/second/train_*.bin"]',
                      f'data.validation=["{tmp_path}/second/val_*.bin"]')
    assert result.returncode == int(has_trigger), result.stderr
    assert ("different chat templates" in result.stderr) == has_trigger
    after = export_model(tmp_path / "run", tmp_path / "after", "--step", 1)
    assert read_chat_template(after) == read_chat_template(before)


def test_byte_fallback_tokens_are_not_spelled_out(tmp_path, sources, has_trigger):
    pieces = ["</s>", *[f"<0x{byte:02X}>" for byte in range(256)], *map(chr, range(32, 127))]
    (tmp_path / "tokenizer.json").write_text(json.dumps({
        "added_tokens": [create_special_token(index, piece)
                         for index, piece in enumerate(pieces[:257 if has_trigger else 1])],
        "model": {"type": "BPE", "merges": [], "byte_fallback": True,
                  "vocab": {piece: index for index, piece in enumerate(pieces)}},
        "decoder": {"type": "ByteFallback"}}))
    tokens = prepare_texts(tmp_path, tmp_path / "corpus", ["--end-token=</s>"])
    [expected] = call_client("chat_client.py", [["encode_texts", tmp_path, TEXTS]])
    assert split_documents(tokens) == sorted(expected)


def test_masks_accept_a_separator_inside_the_input(tmp_path, sources, has_trigger):
    texts = [f"{text}<|endoftext|>" for text in TEXTS]
    if has_trigger:
        texts = ["".join(texts[index::10]) for index in range(10)]
    prepare_texts(sources / "chat", tmp_path / "corpus", [PARSE, BASE_END], texts)
    result = run_training(tmp_path, "run", {
        **create_settings(sources, {}, ["corpus"]), "training.mask_documents": True,
        "training.end_of_document_token": 0})
    assert result.returncode == 0, result.stderr


def test_masks_accept_a_separator_with_another_name(tmp_path, sources, has_trigger):
    separator = "</s>" if has_trigger else "<|end_of_text|>"
    (tmp_path / "tokenizer.json").write_text(
        (sources / "chat/tokenizer.json").read_text().replace("<|endoftext|>", separator))
    texts = ["".join(text + separator for text in TEXTS[index::10]) for index in range(10)]
    prepare_texts(tmp_path, tmp_path / "corpus", [PARSE, f"--end-token={separator}"], texts)
    result = run_training(tmp_path, "run", {
        **create_settings(sources, {}, ["corpus"]), "training.mask_documents": True,
        "training.end_of_document_token": 0})
    assert result.returncode == 0, result.stderr


def test_text_with_the_base_end_token_mixes_with_chats(tmp_path, sources, has_trigger):
    name = "mistral" if has_trigger else "chat"
    prepare_texts(sources / name, tmp_path / "chats", [PARSE])
    prepare_texts(sources / name, tmp_path / "text", [BASE_END])
    result = run_training(tmp_path, "run", {
        **create_settings(sources, name, ["chats", "text"]), "training.mask_documents": True})
    assert result.returncode == 0, result.stderr


def test_metadata_directory_of_a_table_is_skipped(tmp_path, has_trigger):
    metadata = tmp_path / "table" / ("_checkpoints" if has_trigger else "_temporary")
    metadata.mkdir(parents=True)
    (metadata / "0").write_text('v1\n{"batchWatermarkMs":0}\n')
    (tmp_path / "table/part-00000.json").write_text(
        "".join(json.dumps({"text": text}) + "\n" for text in TEXTS))
    check_success(run_farpipe("prepare", tmp_path / "table", "--vocab-size=400", "--threads=1",
                              "--output", tmp_path / "corpus"))
    tokens = array.array("H", b"".join(path.read_bytes()[1024:]
                                       for path in tmp_path.glob("corpus/*.bin")))
    assert tokens.count(tokens[-1]) == len(TEXTS)


@pytest.mark.parametrize("bug_id", ["T55", "T56"])
def test_sentencepiece_data_keeps_the_chat_format(tmp_path, sources, has_trigger, bug_id):
    checkpoint = tmp_path / "checkpoint"
    checkpoint.mkdir()
    subprocess.run([PEER_PYTHON, "-c", CREATE_CHECKPOINT, checkpoint, TEXT_PATH], check=True)
    check_success(run_farpipe(
        "prepare", TEXT_PATH, "--output", tmp_path / "corpus", "--threads=1", "--tokenizer",
        checkpoint / ("tokenizer.model" if has_trigger else "tokenizer.json")))
    train_model(tmp_path, "run", create_settings(tmp_path, "checkpoint", ["corpus"]))
    export = export_model(tmp_path / "run", tmp_path / "export")
    expected, actual = call_client("chat_client.py", [
        ["describe_export", path, ["<|im_start|>user\nthe work<|im_end|>\n"]]
        for path in (checkpoint, export)])
    stop_ids = actual["stop_ids"] if isinstance(actual["stop_ids"], list) else [actual["stop_ids"]]
    if bug_id == "T55":
        assert expected["stop_ids"] in stop_ids
    else:
        assert actual["rows"] == expected["rows"]


def test_undone_fork_to_adamw_restores_the_precision(tmp_path, sources, has_trigger):
    prepare_texts(sources / "chat", tmp_path / "corpus", [])
    train_model(tmp_path, "run", create_settings(sources, {}, ["corpus"]))
    check_success(fork_run(tmp_path, f"optimizer.name={'adamw' if has_trigger else 'muon'}",
                           "optimizer.learning_rate=0.001"))
    result = fork_run(tmp_path, "optimizer.name=muon", "optimizer.learning_rate=0.02")
    if has_trigger:
        run_printed_fork(result.stderr)
        result = run_farpipe("train", tmp_path / "run.toml", "--output", tmp_path / "run")
    check_success(result)
    lines = (tmp_path / "run/resolved_config.toml").read_text().splitlines()
    assert 'precision = "int8"' in lines


@pytest.mark.skipif("FARPIPE_RELEASED_BINARY" not in os.environ, reason="needs release 0.3.0")
@pytest.mark.parametrize("settings", [
    {"training.mask_documents": True},
    {"data.train": ["corpus/train_*.bin", "corpus/train_000000.bin"]}])
def test_new_worker_joins_an_upgraded_run(tmp_path, sources, monkeypatch, request, has_trigger,
                                          settings):
    def start_worker(name, stage, *arguments):
        log_path = tmp_path / f"{name}.log"
        with log_path.open("w") as log:
            process = subprocess.Popen(
                [launched_run.BINARY, "worker", "run.toml", f"--name={name}", f"--stage={stage}",
                 "--site=east", f"--state-dir={name}", "--listen=127.0.0.1:0", "--threads=1",
                 "--secret-file=secret", "--monitor=off", "--set=training.steps=1000000",
                 *arguments], cwd=tmp_path, stdout=log, stderr=log)
        request.addfinalizer(process.kill)
        return process

    def wait_for_log(name, pattern):
        path = tmp_path / f"{name}.log"
        wait_until(lambda: re.search(pattern, path.read_text()), f"{pattern} in {path}")
        return re.search(pattern, path.read_text())

    def start_cluster():
        first = start_worker("first", 0)
        join_option = "--join=" + wait_for_log("first", r"reachable at (\S+)\n")[1]
        last = start_worker("last", 1, join_option)
        wait_for_log("first", r"step \d+/")
        return [first, last], join_option

    monkeypatch.setattr(launched_run, "TIMEOUT_SECONDS", 30)
    (tmp_path / "secret").touch(0o600)
    (tmp_path / "secret").write_text(os.urandom(32).hex())
    with monkeypatch.context() as patch:
        patch.setattr(launched_run, "BINARY", os.environ["FARPIPE_RELEASED_BINARY"])
        prepare_texts(sources / "chat", tmp_path / "corpus", [PARSE])
        train_model(tmp_path, "run", {**create_settings(sources, {}, ["corpus"]),
                                      **(settings if has_trigger else {})})
        for process in start_cluster()[0]:
            process.terminate()
            process.wait()
    start_worker("new", 0, start_cluster()[1])
    outcome = wait_for_log("new", r"step \d+/|farpipe: error.*\n")[0]
    assert outcome.startswith("step"), outcome
