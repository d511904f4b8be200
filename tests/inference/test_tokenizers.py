"""Checks that a run keeps its tokenizer, and that an export gives the IDs that training used."""

import json
import pathlib
import shutil
import struct

from launched_run import (ENDLESS_RUN, LaunchedRun, check_success, read_json_lines, run_farpipe,
                          wait_until, write_secret)
from trained_run import (PEER_PYTHON, TEXT_PATH, UNCOMPRESSED, VOCAB_SIZE, call_client,
                         export_model, prepare_corpus, requires_transformers, run_training,
                         train_model)

TEXT = pathlib.Path(TEXT_PATH).read_text()
DOCUMENTS = [*TEXT.split("\n\n"), TEXT * 2,
             " The  \ufb01rst\tprogram,\n version \u2460 \u4f60\u597d ",
             "a\u2581b \u2581 c", "text with </s> and <|end|>", "<mask> the<mask>program <mask>"]
LOSSLESS = {"byte_fallback": True, "normalization_rule_name": "identity",
            "remove_extra_whitespaces": False}
TOKENIZERS = {
    "unigram": {},
    "unigram_bytes": {"byte_fallback": True, "add_dummy_prefix": False},
    "normalizing": {"model_type": "bpe", "normalization_rule_name": "nmt_nfkc_cf"},
    "llama": {"model_type": "bpe", **LOSSLESS},
    "other_end": {"model_type": "bpe", **LOSSLESS, "eos_piece": "<|end|>", "eos_id": 1,
                  "bos_id": -1, "user_defined_symbols": ["<mask>"]},
    "character": {"model_type": "char"},
    "suffix": {"model_type": "bpe", "treat_whitespace_as_suffix": True},
    "byte_level_json": {"pre_tokenizer": "ByteLevel"},
    "metaspace_json": {"pre_tokenizer": "Metaspace"},
}
SETTINGS = {**UNCOMPRESSED, "training.steps": 1, "data.validation": "corpus/val_*.bin"}


def call_libraries(calls):
    return call_client("tokenizer_client.py", calls)


def read_documents(directory, end_id):
    """Returns the tokens of each document in the corpus, after the token that ends a document."""
    documents = [[end_id]]
    for path in directory.glob("*.bin"):
        for token, in struct.iter_unpack("<H", path.read_bytes()[1024:]):
            if token == end_id:
                documents.append([])
            documents[-1].append(token)
    return documents[:-1]


@requires_transformers
def test_exported_tokenizers_give_the_ids_of_training(tmp_path, monkeypatch):
    monkeypatch.setenv("FARPIPE_PYTHON", PEER_PYTHON)
    for name in TOKENIZERS:
        (tmp_path / name).mkdir()
    call_libraries([["train_tokenizer_json" if name.endswith("json") else "train_sentencepiece",
                     tmp_path / name, TEXT_PATH, options] for name, options in TOKENIZERS.items()])
    input_path = tmp_path / "input.jsonl"
    input_path.write_text("".join(json.dumps({"text": text}) + "\n" for text in DOCUMENTS))
    for name in TOKENIZERS:
        directory = tmp_path / name
        path = directory / ("tokenizer.json" if name.endswith("json") else "tokenizer.model")
        options = ["--start-token", ""] if name == "byte_level_json" else []
        check_success(run_farpipe("prepare", input_path, "--tokenizer", path, "--threads", 2,
                                  "--output", directory / "corpus", *options))
        train_model(directory, "run", {**SETTINGS, "model.qkv_bias": name == "llama"})
        export_model(directory / "run", directory / "export")
    results = call_libraries([["encode_documents", tmp_path / name / "export", DOCUMENTS]
                              for name in TOKENIZERS])
    for name, result in zip(TOKENIZERS, results):
        expected = read_documents(tmp_path / name / "corpus", result["end_id"])
        if name == "metaspace_json":  # Its start token replaces the preceding end token.
            assert {tokens[1] for tokens in expected} == {1}
            expected = [tokens[1:] for tokens in expected]
        assert [text[:80] for text, tokens in zip(DOCUMENTS, result["tokens"])
                if tokens not in expected] == [], name
        assert len(expected) == len(DOCUMENTS)

    result = run_farpipe("generate", tmp_path / "byte_level_json/run", "--prompt", "the \u4f60")
    assert check_success(result).stdout.lstrip().startswith("the \u4f60")
    (tmp_path / "metaspace_json/tokenizer_config.json").unlink()
    arguments = ["prepare", input_path, "--tokenizer", tmp_path / "metaspace_json/tokenizer.json",
                 "--output", tmp_path / "corpus"]
    assert "pass --end-token" in run_farpipe(*arguments).stderr
    assert 'has no token "</s>"' in run_farpipe(*arguments, "--end-token", "</s>").stderr
    result = check_success(run_farpipe(*arguments, "--end-token", "<s>"))
    assert "end-of-document token: 1\n" in result.stdout


@requires_transformers
def test_special_tokens_are_parsed_only_on_request(tmp_path, monkeypatch):
    monkeypatch.setenv("FARPIPE_PYTHON", PEER_PYTHON)
    call_libraries([["train_tokenizer_json", tmp_path, TEXT_PATH, TOKENIZERS["byte_level_json"]]])
    chats = [f"<s>user {text}<unk>assistant {text}<|end|>" for text in TEXT.split("\n\n")]
    input_path = tmp_path / "input.jsonl"
    input_path.write_text("".join(json.dumps({"text": text}) + "\n" for text in chats))
    [expected] = call_libraries([["encode_with_library", tmp_path / "tokenizer.json", chats]])
    assert all(tokens[0] == 1 and 0 in tokens and tokens[-1] == 2 for tokens in expected)

    def prepare_chats(tokenizer_directory, name, *arguments):
        result = run_farpipe("prepare", input_path, "--start-token", "<s>", "--output",
                             tmp_path / name, "--tokenizer", tokenizer_directory / "tokenizer.json",
                             *arguments)
        documents = [[*tokens[1:], 2] for tokens in read_documents(tmp_path / name, 2)]
        return check_success(result).stdout, documents

    output, documents = prepare_chats(tmp_path, "corpus", "--parse-special-tokens")
    assert sorted(documents) == sorted(expected) and "stays text" not in output
    train_model(tmp_path, "run", SETTINGS)
    export_model(tmp_path / "run", tmp_path / "export")
    [result] = call_libraries([["encode_documents", tmp_path / "export", [chats[0][len("<s>"):]]]])
    assert result["tokens"] == expected[:1]

    # The tokenizer of that corpus does not pass the choice on.
    output, documents = prepare_chats(tmp_path / "corpus", "plain")
    assert "spells out <|end|>" in output and len(documents) == len(chats)
    assert not any({0, 1, 2} & set(tokens[1:-1]) for tokens in documents)
    result = run_farpipe("prepare", input_path, "--vocab-size", 300, "--parse-special-tokens",
                         "--output", tmp_path / "refused")
    assert result.returncode == 1 and "needs --tokenizer with a tokenizer.json" in result.stderr


def test_export_from_the_parent_of_a_fork_finds_the_tokenizer(tmp_path):
    prepare_corpus(tmp_path)
    train_model(tmp_path, "run", {**SETTINGS, "training.steps": 2})
    check_success(run_farpipe("fork", tmp_path / "run", "--fork-at=1",
                              "--set=optimizer.learning_rate=0.001"))
    expected = (tmp_path / "corpus/tokenizer.model").read_bytes()
    shutil.rmtree(tmp_path / "corpus")
    export_model(tmp_path / "run", tmp_path / "export", "--run", 0)
    assert (tmp_path / "export/tokenizer.model").read_bytes() == expected


def test_a_fork_in_a_new_directory_has_the_tokenizer(tmp_path):
    prepare_corpus(tmp_path)
    train_model(tmp_path, "run", SETTINGS)
    check_success(run_farpipe("fork", tmp_path / "run", "--output", tmp_path / "copy"))
    expected = (tmp_path / "corpus/tokenizer.model").read_bytes()
    for name in ["corpus", "run"]:
        shutil.rmtree(tmp_path / name)
    export_model(tmp_path / "copy", tmp_path / "export")
    assert (tmp_path / "export/tokenizer.model").read_bytes() == expected


def test_run_never_takes_another_tokenizer(tmp_path):
    prepare_corpus(tmp_path)
    train_model(tmp_path, "run", SETTINGS)
    original = (tmp_path / "corpus/tokenizer.model").read_bytes()
    # A run of release 0.1.0 has no copy, and relies on its data.
    shutil.copytree(tmp_path / "run", tmp_path / "old",
                    ignore=shutil.ignore_patterns("tokenizer", "inputs"))
    export = export_model(tmp_path / "old", tmp_path / "unchanged")
    assert (export / "tokenizer.model").read_bytes() == original

    check_success(run_farpipe("prepare", TEXT_PATH, "--vocab-size", VOCAB_SIZE - 100, "--overwrite",
                              "--output", tmp_path / "corpus"))
    assert not list(export_model(tmp_path / "old", tmp_path / "changed").glob("tokenizer*"))
    arguments = ["--tokenizer", tmp_path / "corpus/tokenizer.model"]
    assert "has 300 tokens" in run_farpipe("generate", tmp_path / "old", *arguments).stderr
    assert "not the tokenizer of this run" in run_farpipe("generate", tmp_path / "run",
                                                          *arguments).stderr
    assert "another tokenizer" in run_farpipe("evaluate", tmp_path / "run").stderr
    fork = run_farpipe("fork", tmp_path / "run", tmp_path / "run.toml", "--fork-at", 1,
                       "--set", "training.steps=2")
    assert "another tokenizer" in fork.stderr
    export = export_model(tmp_path / "run", tmp_path / "recorded")
    assert (export / "tokenizer.model").read_bytes() == original


def test_shards_without_their_tokenizer_file_still_name_it(tmp_path):
    prepare_corpus(tmp_path)
    (tmp_path / "corpus/tokenizer.model").rename(tmp_path / "own.model")
    train_model(tmp_path, "run", SETTINGS)
    check_success(run_farpipe("prepare", "/usr/share/common-licenses/Apache-2.0", "--vocab-size",
                              VOCAB_SIZE, "--overwrite", "--output", tmp_path / "corpus"))
    result = run_farpipe("export", tmp_path / "run", "--output", tmp_path / "export",
                         "--tokenizer", tmp_path / "corpus/tokenizer.model")
    assert "not the tokenizer of this run" in result.stderr
    export_model(tmp_path / "run", tmp_path / "export", "--tokenizer", tmp_path / "own.model")


def test_initial_weights_refuse_shards_of_another_vocabulary(tmp_path):
    prepare_corpus(tmp_path)
    train_model(tmp_path, "run", SETTINGS)
    export = export_model(tmp_path / "run", tmp_path / "export")
    settings = {**SETTINGS, "data.initial_weights": "export"}
    (export / "tokenizer.model").unlink()  # Its tokenizer.json has the same vocabulary.
    train_model(tmp_path, "same", settings)

    check_success(run_farpipe("prepare", "/usr/share/common-licenses/Apache-2.0", "--vocab-size",
                              VOCAB_SIZE, "--overwrite", "--output", tmp_path / "corpus"))
    assert "another vocabulary" in run_training(tmp_path, "other", settings).stderr
    (tmp_path / "corpus/tokenizer.model").unlink()
    assert "another tokenizer file" in run_training(tmp_path, "other", settings).stderr
    assert not (tmp_path / "other").exists()


def test_new_worker_records_the_tokenizer_and_serves_it(tmp_path):
    prepare_corpus(tmp_path)
    check_success(run_farpipe("prepare", "/usr/share/common-licenses/Apache-2.0", "--vocab-size",
                              VOCAB_SIZE, "--output", tmp_path / "other"))
    write_secret(tmp_path / "secret")
    run = LaunchedRun(tmp_path)
    run.configure([], {**SETTINGS, **ENDLESS_RUN, "model.layers_per_stage": [1],
                       "model.vocab_size": 2 * VOCAB_SIZE, "data.train": "corpus/train_*.bin"})
    secret_arguments = ["--secret-file", tmp_path / "secret"]
    try:
        run.start_process(["worker", run.config_path, "--name", "a", "--stage", 0, "--site", "east",
                           "--state-dir", tmp_path / "state", "--listen", "127.0.0.1:0",
                           "--threads", 1, *secret_arguments], run.log_path)
        wait_until(lambda: read_json_lines(tmp_path / "state/commits.jsonl"), "a step commits")
        original = (tmp_path / "corpus/tokenizer.model").read_bytes()
        assert (tmp_path / "state/tokenizer/tokenizer.model").read_bytes() == original
        address = (tmp_path / "state/address").read_text().strip()
        result = run_farpipe("export", address, "--output", tmp_path / "export", *secret_arguments,
                             "--tokenizer", tmp_path / "other/tokenizer.model")
        assert "not the tokenizer of this run" in result.stderr
        export = export_model(address, tmp_path / "export", *secret_arguments)
        assert (export / "tokenizer.model").read_bytes() == original
        assert export.stat().st_mode & 0o077 == 0  # As private as the secret.
    finally:
        run.kill_processes()


def test_document_masks_take_the_end_token_from_the_corpus(tmp_path):
    prepare_corpus(tmp_path)
    settings = {**SETTINGS, "training.mask_documents": True}
    commits = train_model(tmp_path, "run", settings)
    expected = train_model(tmp_path, "explicit", {**settings, "training.end_of_document_token": 2})
    assert commits[0]["digest"] == expected[0]["digest"]
    result = run_training(tmp_path, "other", {**settings, "training.end_of_document_token": 1})
    assert "the documents of data.train end with 2" in result.stderr
