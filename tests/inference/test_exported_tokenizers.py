"""Follows documents from `prepare`, through masks, mixtures and forks, to transformers."""

import array
import json
import pathlib
import re
import shutil

import pytest

from launched_run import check_success, run_farpipe
from trained_run import (PEER_PYTHON, TEXT_PATH, UNCOMPRESSED, call_client, export_model,
                         requires_transformers, run_training, train_model)

pytestmark = requires_transformers

TEXTS = [f"{text[:100]} e\u0301 2007" for text in pathlib.Path(TEXT_PATH).read_text().split("\n\n")]
CHATS = [f"<|im_start|>user\n{text[:9]}<|im_end|>\n<|im_start|>assistant\n{text[9:20]}<|im_end|>\n"
         for text in TEXTS]
PARSE = "--parse-special-tokens"
BASE_END = "--end-token=<|endoftext|>"
# For each source: the arguments of create_tokenizer, and the model type of its weights.
SOURCES = {
    "chat": ("bpe", {}, [], "llama"),
    "mistral": ("bpe_with_start", {"tokenizer_class": "LlamaTokenizerFast"}, [], "mistral"),
    "qwen2": ("bpe", {}, ["<a>", "<b>"], "qwen2"),
    "pieces": ("sentencepiece", {"tokenizer_class": "LlamaTokenizer",
                                 "additional_special_tokens": ["<|im_start|>"]}, [], "llama"),
    "swapped": ("bpe", {}, ["<b>", "<a>"], None),
    "extended": ("bpe", {"chat_template": "extended"}, ["2007"], None),
    "template": ("bpe", {"chat_template": "template"}, [], None),
    "lone": ("bpe_with_start", None, [], None),
    "unigram": ("unigram", {}, [], None),
    "multiword": ("multiword", {}, [], None),
}
# For each case: the tokenizer, the initial weights or the model's settings, each corpus's options,
# and whether a fork adds the last corpus.
CASES = {
    "added_tokens": ("extended", "chat", [[]], False),
    "new_template": ("template", "chat", [[]], False),
    "llama_class": ("mistral", "mistral", [[]], False),
    "no_start": ("mistral", "mistral", [["--start-token", ""]], False),
    "given_tokens": ("chat", "chat", [[BASE_END, "--start-token=<s>"]], False),
    "qwen2_chats": ("qwen2", "qwen2", [[PARSE]], False),
    "sentencepiece": ("pieces", "pieces", [[]], False),
    "qwen3": ("unigram", {"model.qk_norm": True}, [[]], False),
    "subspace": ("mistral", {"compression.ratio": 2}, [[]], False),
    "mixture": ("lone", {"model.qkv_bias": True}, [[BASE_END, PARSE], [BASE_END]], False),
    "fork": ("lone", {}, [[BASE_END], [BASE_END, PARSE]], True),
    "fork_to_other_end": ("chat", "chat", [[], [BASE_END]], True),
}


@pytest.fixture(scope="module")
def sources(tmp_path_factory):
    path = tmp_path_factory.mktemp("sources")
    calls = []
    for name, (kind, settings, added_tokens, model_type) in SOURCES.items():
        calls.append(["create_tokenizer", path / name, kind, TEXT_PATH, settings, added_tokens])
        if model_type:
            calls.append(["create_weights", path / name, model_type,
                          {"sliding_window": 64} if name == "mistral" else {}])
    call_client("chat_client.py", calls)
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("FARPIPE_PYTHON", PEER_PYTHON)
        patch.setenv("HF_MODULES_CACHE", str(path / "modules"))
        yield path


def prepare_texts(source, corpus, options, texts=None):
    """Returns the tokens of the corpus. The default texts are CHATS if `options` has PARSE."""
    corpus.parent.mkdir(exist_ok=True)
    path = corpus.with_suffix(".jsonl")
    path.write_text("".join(json.dumps({"text": text}) + "\n"
                            for text in texts or (CHATS if PARSE in options else TEXTS)))
    check_success(run_farpipe(
        "prepare", path, "--tokenizer", min(source.glob("tokenizer.*")), "--output", corpus,
        "--threads", 1, "--validation-fraction", 0.2, *options))
    return list(array.array("H", b"".join(path.read_bytes()[1024:]
                                          for path in sorted(corpus.glob("*.bin")))))


def split_documents(tokens):
    """Returns the sorted documents, without the token that ends each."""
    documents = "".join(map(chr, tokens[:-1])).split(chr(tokens[-1]))
    return sorted(list(map(ord, text)) for text in documents)


def create_settings(sources, model, corpus_names):
    if isinstance(model, str):
        model = {"data.initial_weights": str(sources / model), "model.hidden_size": None,
                 "model.intermediate_size": None, "model.num_attention_heads": None}
    return {**UNCOMPRESSED, "model.layers_per_stage": [1, 1], "training.steps": 1, **model,
            "data.train": [f"{name}/train_*.bin" for name in corpus_names],
            "data.validation": f"{corpus_names[-1]}/val_*.bin"}


def fork_run(directory, *overrides):
    """Returns the result of a refused fork, or else of the start that continues it."""
    result = run_farpipe("fork", directory / "run", directory / "run.toml", "--fork-at=1",
                         "--set=training.steps=2", *[f"--set={override}" for override in overrides])
    return result if result.returncode != 0 else run_farpipe(
        "train", directory / "run.toml", "--output", directory / "run", "--threads=1")


def test_export_encodes_decodes_and_stops_as_in_training(tmp_path, sources):
    corpora, calls = [], []
    for name, (tokenizer, model, option_lists, is_forked) in CASES.items():
        directory = tmp_path / name
        for index, options in enumerate(option_lists):
            tokens = prepare_texts(sources / tokenizer, directory / str(index), options)
            texts = CHATS if PARSE in options else TEXTS
            corpora.append((name, tokenizer, tokens, texts))
            calls.append(["describe_export", directory / "export", texts])
        train_model(directory, "run",
                    create_settings(sources, model, range(len(option_lists) - is_forked)))
        if is_forked:
            check_success(fork_run(directory, f'data.train=["{directory}/1/train_*.bin"]',
                                   f'data.validation=["{directory}/1/val_*.bin"]'))
        export_model(directory / "run", directory / "export")
    for (name, tokenizer, tokens, texts), export in zip(corpora,
                                                        call_client("chat_client.py", calls)):
        assert sorted(export["rows"]) == split_documents(tokens), name
        assert export["texts"] == [re.sub(r"<\|\w+\|>", "", text) for text in texts], name
        stop_ids = export["stop_ids"]
        end_id = 2 if texts is CHATS and tokenizer != "lone" else tokens[-1]
        assert end_id in (stop_ids if isinstance(stop_ids, list) else [stop_ids]), name
        if tokenizer in ("extended", "template"):
            assert export["template"] == tokenizer


def test_disagreeing_tokenizers_are_refused_by_name(tmp_path, sources):
    for name, source, options in [("swapped", "swapped", []), ("plain", "chat", []),
                                  ("started", "chat", ["--start-token=<s>"]),
                                  ("template", "template", [])]:
        prepare_texts(sources / source, tmp_path / name, options)
    for model, names, message in [("qwen2", ["swapped"], 'only one has "<a>" as token 380'),
                                  ("chat", ["plain", "started"], "the same --start-token"),
                                  ("chat", ["plain", "template"], "different chat templates")]:
        result = run_training(tmp_path, "refused", create_settings(sources, model, names))
        assert message in result.stderr and f"{names[-1]}/tokenizer.json" in result.stderr


@pytest.mark.parametrize("name, first_id, last_id", [("chat", 1, 0), ("mistral", 3, 203)])
def test_masks_keep_chats_whole_and_apart(tmp_path, sources, name, first_id, last_id):
    tokens = prepare_texts(sources / name, tmp_path / "corpus", [PARSE])
    assert (tokens[0], tokens[-1], tokens.count(2)) == (first_id, last_id, 2 * len(CHATS))
    settings = {**create_settings(sources, name, ["corpus"]), "optimizer.learning_rate": 0}
    train_model(tmp_path, "plain", settings)
    settings["training.mask_documents"] = True
    train_model(tmp_path, "masked", settings)

    def compute_losses(sample):
        (tmp_path / "sample.bin").write_bytes(array.array("H", (sample * 9)[:33]))
        return {json.loads(check_success(run_farpipe(
            "evaluate", tmp_path / run, "--data", tmp_path / "sample.bin")).stdout)["loss"]
            for run in ["plain", "masked"]}

    turn = [1, 100, 2, 203]
    assert len(compute_losses(turn)) == 1
    assert len(compute_losses([first_id, *turn, last_id])) == 2
    result = run_training(tmp_path, "cut", {**settings, "training.end_of_document_token": 2})
    assert "training.end_of_document_token is 2" in result.stderr


@pytest.mark.parametrize("name, options, markers", [
    ("unigram", [], [2]), ("pieces", [], [3, 2]), ("lone", [BASE_END], [3, 0])])
def test_documents_have_only_their_start_and_end_tokens(tmp_path, sources, name, options, markers):
    tokens = prepare_texts(sources / name, tmp_path / "corpus", options, CHATS)
    assert [token for token in tokens if token < 5] == markers * len(CHATS)


def test_sliding_window_limits_forks_and_exports(tmp_path, sources):
    prepare_texts(sources / "mistral", tmp_path / "corpus", [])
    train_model(tmp_path, "run", create_settings(sources, "mistral", ["corpus"]))
    export = export_model(tmp_path / "run", tmp_path / "export")
    assert json.loads((export / "config.json").read_text())["max_position_embeddings"] == 64
    assert "sliding_window = 64" in fork_run(tmp_path, "training.sequence_length=65").stderr


def test_foreign_tokens_beside_a_lone_tokenizer_are_exported(tmp_path, sources):
    (tmp_path / "tokenizer.json").write_bytes((sources / "lone/tokenizer.json").read_bytes())
    (tmp_path / "tokens.bin").write_bytes(array.array("H", range(300)))
    train_model(tmp_path, "run",
                {"training.steps": 1, "data.train": "tokens.bin", "data.validation": []})
    assert (export_model(tmp_path / "run", tmp_path / "export") / "tokenizer.json").exists()
    assert check_success(run_farpipe("generate", tmp_path / "run", "--prompt=a")).stdout[0] == "a"


def test_generate_keeps_characters_before_an_invalid_byte(tmp_path, sources):
    vocabulary = {"</s>": 0, **{f"<0x{byte:02X}>": byte + 1 for byte in range(256)}}
    (tmp_path / "tokenizer.json").write_text(json.dumps({
        "model": {"type": "BPE", "vocab": vocabulary, "merges": [], "byte_fallback": True},
        "decoder": {"type": "ByteFallback"}}))
    prepare_texts(tmp_path, tmp_path / "corpus", ["--end-token=</s>"])
    train_model(tmp_path, "run", create_settings(sources, {}, ["corpus"]))
    result = run_farpipe("generate", tmp_path / "run", "--prompt", "\U0001f600" * 20,
                         "--max-tokens", 12, "--temperature", 5)
    assert 0 < check_success(result).stdout.count("\ufffd") <= 12


def test_cuts_in_long_documents_change_no_token(tmp_path, sources):
    rules = json.loads((sources / "multiword/tokenizer.json").read_text())
    # This token has a letter and the following space.
    rules["model"]["vocab"].setdefault("a\u0120", len(rules["model"]["vocab"]))
    rules["model"]["merges"].append(["a", "\u0120"])
    (tmp_path / "tokenizer.json").write_text(json.dumps(rules))
    texts = [*TEXTS, pathlib.Path(TEXT_PATH).read_text() * 20, "x" * 32_761 + " of the "]
    tokens = prepare_texts(tmp_path, tmp_path / "corpus", [BASE_END], texts)
    [expected] = call_client("chat_client.py", [["encode_texts", tmp_path, texts]])
    assert split_documents(tokens) == sorted(expected)


def generate_text(directory, prompt, token_count):
    return check_success(run_farpipe("generate", directory, "--prompt", prompt, "--temperature=0",
                                     "--max-tokens", token_count, "--threads=1")).stdout[:-1]


def test_generate_starts_and_stops_like_the_export(tmp_path, sources):
    prepare_texts(sources / "chat", tmp_path / "corpus", [])
    texts, calls = [], []
    prompts = ["The", "You", "a"]
    for name, file_name in [("plain", None), ("model", "config.json"),
                            ("generation", "generation_config.json")]:
        weights = shutil.copytree(sources / "chat", tmp_path / f"{name}.weights")
        if file_name:
            settings = json.loads((weights / file_name).read_text())
            (weights / "generation_config.json").unlink()
            (weights / file_name).write_text(
                json.dumps({**settings, "eos_token_id": list(range(2, 400))}))
        train_model(tmp_path, name, create_settings(tmp_path, weights.name, ["corpus"]))
        export = export_model(tmp_path / name, tmp_path / f"{name}.export")
        texts += [generate_text(tmp_path / name, prompt, 1) for prompt in prompts]
        calls += [["describe_export", export, prompts]] if file_name else [
            ["generate_text", export, prompt, 1] for prompt in prompts]
    *expected, first_export, second_export = call_client("chat_client.py", calls)
    assert texts[:3] == expected
    assert texts[3:] == prompts * 2
    assert first_export["stop_ids"] == second_export["stop_ids"] == list(range(2, 400))


@pytest.mark.parametrize("has_weights, has_data_template",
                         [(True, False), (False, False), (False, True)])
def test_record_that_starts_after_a_fork_loses_no_chat_template(tmp_path, sources, has_weights,
                                                                has_data_template):
    shutil.copytree(sources / "template", tmp_path / "base")
    if not has_data_template:
        (tmp_path / "base/tokenizer_config.json").unlink()
    shutil.copytree(sources / "chat", tmp_path / "chat")
    prepare_texts(tmp_path / "base", tmp_path / "corpus", [BASE_END])
    train_model(tmp_path, "run", create_settings(tmp_path, "chat", ["corpus"]))
    check_success(fork_run(tmp_path))
    arguments = []
    if not has_weights:
        arguments = [shutil.copytree(tmp_path / "run", tmp_path / "other")]
        shutil.rmtree(tmp_path / "chat")
    for name in ("tokenizer", "inputs"):  # As on a worker that joins the fork.
        shutil.rmtree(tmp_path / "run" / name)
    check_success(run_farpipe("train", tmp_path / "run.toml", "--output", tmp_path / "run"))
    export = export_model(tmp_path / "run", tmp_path / "export", *arguments)
    assert "chat_template" in json.loads((export / "tokenizer_config.json").read_text())
    assert (export / "generation_config.json").exists()


def test_export_with_a_low_frequency_factor_of_zero_loads(tmp_path, sources):
    prepare_texts(sources / "chat", tmp_path / "corpus", [])
    train_model(tmp_path, "run", create_settings(
        sources, {"model.rope_scaling.factor": 8, "model.rope_scaling.low_freq_factor": 0},
        ["corpus"]))
    export = export_model(tmp_path / "run", tmp_path / "export")
    [text] = call_client("chat_client.py", [["generate_text", export, "The", 1]])
    assert text.startswith("The")
