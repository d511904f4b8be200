"""A run takes from its initial weights the tokenizer and end tokens that transformers does."""

import array
import json
import pathlib
import shutil

import pytest

from launched_run import check_success, run_farpipe
from test_added_tokens import update_json
from trained_run import (PEER_PYTHON, TEXT_PATH, UNCOMPRESSED, call_client, export_model,
                         prepare_corpus, requires_transformers, run_training, train_model)

pytestmark = requires_transformers

TEXTS = [" ".join(text.split()) for text in pathlib.Path(TEXT_PATH).read_text().split("\n\n")]
# tokenizer.model and tokenizer.json encode these differently.
AMBIGUOUS_TEXTS = ["  indented text", "one</s>two<|endoftext|>three"]
ADDED_END_ID = 380
GENERATION_SETTINGS = {"eos_token_id": [0, 1], "min_new_tokens": 1}


def call_transformers(*calls):
    return call_client("checkpoint_client.py", calls)


@pytest.fixture(scope="module")
def sources(tmp_path_factory):
    path = tmp_path_factory.mktemp("sources")
    call_transformers(
        ["create_weights", path / "llama", "llama", {"eos_token_id": ADDED_END_ID}],
        ["create_llama_tokenizer", path / "llama", TEXT_PATH],
        ["write_numpy_tokens", path / "llama.npy", path / "llama", TEXTS],
        ["write_numpy_tokens", path / "short.npy", path / "llama", ["the program"] * 500],
        *(["create_weights", path / name, "qwen2", {"eos_token_id": [0, 1]}]
          for name in ["slow", "bare"]),
        ["create_slow_tokenizer", path / "slow", path / "fast", TEXT_PATH],
        ["write_numpy_tokens", path / "slow.npy", path / "slow", TEXTS])
    update_json(path / "bare/generation_config.json", GENERATION_SETTINGS)
    return path


@pytest.fixture(autouse=True)
def set_environment(monkeypatch, tmp_path):
    monkeypatch.setenv("HF_MODULES_CACHE", str(tmp_path / "modules"))
    monkeypatch.setenv("FARPIPE_PYTHON", PEER_PYTHON)


def create_settings(weights, data):
    return {**UNCOMPRESSED, "model.hidden_size": None, "model.intermediate_size": None,
            "model.num_attention_heads": None, "model.layers_per_stage": [1, 1],
            "data.initial_weights": str(weights), "data.train": str(data), "data.validation": [],
            "training.steps": 1, "optimizer.name": "adamw", "optimizer.learning_rate": 0}


def run_generate(run_directory, prompt, token_count):
    return check_success(run_farpipe("generate", run_directory, "--prompt", prompt, "--temperature",
                                     0, "--max-tokens", token_count, "--threads", 1))


def prepare_texts(path, texts, *arguments):
    input_path = path.with_suffix(".jsonl")
    input_path.write_text("".join(json.dumps({"text": text}) + "\n" for text in texts))
    check_success(run_farpipe("prepare", input_path, "--output", path, "--threads", 1, *arguments))
    return path / "train_*.bin"


def test_numpy_tokens_take_the_tokenizer_json(tmp_path, sources):
    llama = sources / "llama"
    tiktoken, beside, given = (shutil.copytree(llama, tmp_path / name)
                               for name in ["tiktoken", "beside", "given"])
    (tiktoken / "tokenizer.model").write_text("IQ== 0\nIg== 1\n")
    shutil.copy(sources / "llama.npy", beside)
    exports = []
    for weights, data_directory in [(llama, sources), (tiktoken, sources), (llama, beside)]:
        name = f"run{len(exports)}"
        train_model(tmp_path, name, create_settings(weights, data_directory / "llama.npy"))
        exports.append(export_model(tmp_path / name, tmp_path / f"{name}_export"))
    # This run records tokenizer.model, as earlier releases did for each such checkpoint.
    for path in set(given.iterdir()) - {given / "tokenizer.model"}:
        path.unlink()
    train_model(tmp_path, "run", create_settings(llama, shutil.copy(sources / "llama.npy", given)))
    exports.append(export_model(tmp_path / "run", tmp_path / "export", "--tokenizer",
                                llama / "tokenizer.json"))
    expected, *actual = call_transformers(*(["encode_texts", path, AMBIGUOUS_TEXTS + TEXTS]
                                            for path in [llama, *exports]))
    assert [ids == expected for ids in actual] == [True] * len(exports)
    for export in exports:
        assert json.loads((export / "config.json").read_text())["eos_token_id"] == ADDED_END_ID


@pytest.mark.parametrize("has_json", [True, False])
def test_generate_stops_at_an_added_end_token(tmp_path, sources, has_json):
    weights = shutil.copytree(sources / "llama", tmp_path / "weights")
    if not has_json:
        (weights / "tokenizer.json").unlink()
        (weights / "added_tokens.json").write_text(json.dumps({"<|endoftext|>": ADDED_END_ID}))
    train_model(tmp_path, "run", {
        **create_settings(weights, sources / "short.npy"), "training.steps": 40,
        "optimizer.learning_rate": 0.02, "optimizer.head_rate_scale": 1})
    assert run_generate(tmp_path / "run", "the", 10).stdout == "the program\n"


def test_export_keeps_the_end_tokens_of_weights_without_a_tokenizer(tmp_path, sources):
    weights = shutil.copytree(sources / "bare", tmp_path / "weights")
    prepared = prepare_texts(tmp_path / "corpus", TEXTS, "--vocab-size", 400)
    train_model(tmp_path, "prepared", create_settings(weights, prepared))
    train_model(tmp_path, "run", create_settings(weights, sources / "slow.npy"))
    shutil.rmtree(weights)
    exports = [export_model(tmp_path / "run", tmp_path / "plain"),
               export_model(tmp_path / "run", tmp_path / "given", "--tokenizer",
                            sources / "fast/tokenizer.json"),
               export_model(tmp_path / "prepared", tmp_path / "prepared_export")]
    assert "pass --tokenizer" in run_farpipe("generate", tmp_path / "run").stderr
    for name, data in [
            ("numpy", shutil.copy(sources / "llama.npy", tmp_path)),
            ("corpus", prepare_texts(tmp_path / "fast", TEXTS, "--tokenizer",
                                     sources / "fast/tokenizer.json"))]:
        fork = shutil.copytree(tmp_path / "run", tmp_path / f"{name}_fork")
        check_success(run_farpipe("fork", fork, "--set", f'data.train=["{data}"]',
                                  "--set", "training.steps=2"))
        check_success(run_farpipe("train", tmp_path / "run.toml", "--output", fork))
        exports.append(export_model(fork, tmp_path / f"{name}_export"))
    plain, given, of_prepared, *of_forks = call_transformers(
        *(["read_generation_settings", path] for path in exports))
    assert [plain, given, *of_forks] == [GENERATION_SETTINGS] * 4
    assert of_prepared == {**GENERATION_SETTINGS, "eos_token_id": [2, 0, 1]}


def test_vocab_json_identifies_the_tokenizer_of_weights(tmp_path, sources):
    slow = sources / "slow"
    prepare_corpus(tmp_path)
    result = run_training(tmp_path, "other", create_settings(slow, "corpus/train_*.bin"))
    assert result.returncode == 1 and "another vocabulary" in result.stderr
    assert str(slow / "vocab.json") in result.stderr
    same = prepare_texts(tmp_path / "same", TEXTS, "--tokenizer", sources / "fast/tokenizer.json")
    exports = []
    for name, data in [("prepared", same), ("numpy", sources / "slow.npy")]:
        train_model(tmp_path, name, create_settings(slow, data))
        exports.append(export_model(tmp_path / name, tmp_path / f"{name}_export"))
    expected, *actual = call_transformers(*(["encode_texts", path, TEXTS]
                                            for path in [slow, *exports]))
    assert actual == [expected] * 2


def test_generate_reads_the_whole_prompt(tmp_path, sources):
    """The run's sequence_length is 32, and the model has 128 positions."""
    train_model(tmp_path, "run", create_settings(sources / "llama", sources / "llama.npy"))
    export = export_model(tmp_path / "run", tmp_path / "export")
    text = max(TEXTS, key=len)
    prompts = [text[100:230], text[:500]]  # No sampled logit is within 0.05 of another.
    ids, *expected = call_transformers(["encode_texts", export, prompts],
                                       *(["generate_text", export, text, 3] for text in prompts))
    assert 32 < len(ids[0]) < 125 and len(ids[1]) > 128
    results = [run_generate(tmp_path / "run", prompt, 3) for prompt in prompts]
    assert [result.stdout[:-1] for result in results] == expected
    assert ["sequence_length" in result.stderr for result in results] == [False, True]


@pytest.mark.parametrize("suffix", ["", "\n"])
@pytest.mark.parametrize("is_normalized", [True, False])
def test_rendered_chat_has_one_end_token(tmp_path, sources, is_normalized, suffix):
    rules = json.loads((sources / "llama/tokenizer.json").read_text())
    rules.update(pre_tokenizer=None, normalizer={"type": "Sequence", "normalizers": [
        {"type": "Prepend", "prepend": "\u2581"},
        {"type": "Replace", "pattern": {"String": " "}, "content": "\u2581"}]})
    for token in rules["added_tokens"]:
        token["normalized"] = is_normalized
    (tmp_path / "tokenizer.json").write_text(json.dumps(rules))
    chats = [f"<s>USER: {text} ASSISTANT: No.</s>{suffix}" for text in TEXTS]
    prepare_texts(tmp_path / "corpus", chats, "--tokenizer", tmp_path / "tokenizer.json",
                  "--end-token", "</s>", "--parse-special-tokens")
    assert len(chats) == sum(array.array("H", path.read_bytes()[1024:]).count(2)
                             for path in tmp_path.glob("corpus/*.bin"))


def test_chats_without_a_separator_mix_with_text_unless_documents_are_masked(tmp_path, sources):
    options = ["--tokenizer", sources / "fast/tokenizer.json", "--end-token"]
    chats = [f"{text}<|im_end|>No.<|im_end|>" for text in ["<|endoftext|>", *TEXTS]]
    settings = {**create_settings(sources / "slow", ""), "data.train": [
        str(prepare_texts(tmp_path / "text", TEXTS, *options, "<|endoftext|>")),
        str(prepare_texts(tmp_path / "chats", chats, *options, "<|im_end|>",
                          "--parse-special-tokens"))]}
    train_model(tmp_path, "run", settings)
    result = run_training(tmp_path, "masked", {**settings, "training.mask_documents": True})
    assert result.returncode == 1 and "needs a token that occurs only between" in result.stderr


def test_exported_tokenizer_names_classes_of_transformers_4(tmp_path, sources):
    call_transformers(["train_unigram_model", tmp_path / "unigram", TEXT_PATH])
    saved = shutil.copytree(sources / "llama", tmp_path / "saved")
    update_json(saved / "tokenizer_config.json",
                {"tokenizer_class": "TokenizersBackend", "extra_special_tokens": ["</s>"]})
    configs = []
    for name, path in [("unigram", tmp_path / "unigram.model"), ("fast", saved / "tokenizer.json")]:
        data = prepare_texts(tmp_path / f"{name}_corpus", TEXTS, "--tokenizer", path)
        train_model(tmp_path, f"{name}_run", {"data.train": str(data), "data.validation": [],
                                              "training.steps": 1, **UNCOMPRESSED})
        export = export_model(tmp_path / f"{name}_run", tmp_path / name)
        configs.append(json.loads((export / "tokenizer_config.json").read_text()))
    assert configs[0]["auto_map"] == {"AutoTokenizer": ["tokenization.FarpipeTokenizer", None]}
    assert configs[1]["tokenizer_class"] == "PreTrainedTokenizerFast"
    assert configs[1]["additional_special_tokens"] == ["</s>"]
    assert "extra_special_tokens" not in configs[1]
    expected, actual = call_transformers(*([name, tmp_path / "unigram", TEXTS] for name in
                                           ["encode_texts", "encode_with_exported_class"]))
    assert actual == expected
