"""Runs that start from checkpoints of transformers have its loss, or are refused."""

import json
import shutil

import pytest

from launched_run import check_success, read_json_lines
from trained_run import (SEQUENCE_COUNT, SEQUENCE_LENGTH, UNCOMPRESSED, VOCAB_SIZE, export_model,
                         prepare_corpus, requires_transformers, run_training, run_transformers)

pytestmark = requires_transformers

BASE_CONFIG = {"vocab_size": VOCAB_SIZE, "hidden_size": 48, "intermediate_size": 40,
               "num_hidden_layers": 3, "num_attention_heads": 4, "num_key_value_heads": 2,
               "head_dim": 12, "max_position_embeddings": 512, "initializer_range": 0.2,
               "pad_token_id": None, "bos_token_id": None, "eos_token_id": None}
LLAMA3_SCALING = {"factor": 8.0, "low_freq_factor": 1.5, "high_freq_factor": 3.0,
                  "original_max_position_embeddings": 24}


def describe_checkpoint(model_type, dtype="float32", config_edits=None, **config):
    return {"model_type": model_type, "dtype": dtype, "config_edits": config_edits or {},
            "config": {**BASE_CONFIG, **config}}


def describe_old_llama(**config_edits):
    """A config.json as transformers 4 wrote it."""
    return describe_checkpoint("llama", config_edits={"rope_parameters": None, **config_edits})


ACCEPTED = {
    "llama2": describe_checkpoint("llama", "float16", num_key_value_heads=4),
    "llama3": describe_checkpoint(
        "llama", "bfloat16", tie_word_embeddings=True,
        rope_parameters={"rope_type": "llama3", "rope_theta": 500.0, **LLAMA3_SCALING}),
    "llama3_type_key": describe_old_llama(rope_theta=500.0,
                                          rope_scaling={"type": "llama3", **LLAMA3_SCALING}),
    "llama_absent_keys": describe_old_llama(rms_norm_eps=None, head_dim=None),
    "llama_biases": describe_checkpoint("llama", attention_bias=True, head_dim=8),
    "mistral_long_window": describe_checkpoint("mistral", sliding_window=SEQUENCE_LENGTH),
    "qwen2": describe_checkpoint("qwen2", "bfloat16", tie_word_embeddings=True, sliding_window=4),
    "qwen3": describe_checkpoint("qwen3", "bfloat16", head_dim=16, num_attention_heads=10),
    "qwen3_biases": describe_checkpoint("qwen3", attention_bias=True, num_key_value_heads=1),
}
# The checkpoint, and the text of the error.
REFUSED = {
    "granite": (describe_checkpoint("granite", logits_scaling=4.0), 'model_type is "granite"'),
    "smollm3": (describe_checkpoint("smollm3", no_rope_layer_interval=2), "smollm3"),
    "ernie": (describe_checkpoint("ernie4_5"), "ernie4_5"),
    "helium": (describe_checkpoint("helium"), "helium"),
    "mistral_window": (describe_checkpoint("mistral", sliding_window=8), "sliding_window = 8"),
    "qwen2_window": (describe_checkpoint("qwen2", use_sliding_window=True, sliding_window=8,
                                         max_window_layers=2), "sliding_window = 8"),
    "linear_scaling": (describe_old_llama(rope_scaling={"type": "linear", "factor": 4.0}),
                       'rope_scaling has the type "linear"'),
    "yarn": (describe_checkpoint("qwen3", rope_parameters={"rope_type": "yarn", "factor": 4.0}),
             'rope_parameters has the type "yarn"'),
    "gelu": (describe_checkpoint("llama", hidden_act="gelu"), "hidden_act"),
    "bidirectional": (describe_old_llama(is_causal=False), "is_causal is false"),
    "mlp_bias": (describe_checkpoint("llama", mlp_bias=True), "mlp_bias"),
    "partial_rotation": (describe_old_llama(partial_rotary_factor=0.5), "partial_rotary_factor"),
    "custom_code": (describe_old_llama(auto_map={"AutoModel": "custom.Model"}), "auto_map"),
    "quantized": (describe_old_llama(quantization_config={"bits": 4}), "quantization_config"),
    "classifier": (describe_old_llama(architectures=["LlamaForSequenceClassification"]),
                   "architectures"),
    "no_model_type": (describe_old_llama(model_type=None), "model_type is missing"),
    "text_for_number": (describe_old_llama(hidden_size="48"), "hidden_size must be an integer"),
    "odd_head": (describe_old_llama(head_dim=7), "head_dim"),
    "huge": (describe_old_llama(hidden_size=1 << 30), "hidden_size"),
}


class Checkpoints:
    """Creates every checkpoint in one process, because importing transformers takes seconds."""

    def __init__(self, directory):
        self.directory = directory
        self.sequences = prepare_corpus(directory)
        models = {**ACCEPTED, **{name: model for name, (model, _) in REFUSED.items()}}
        self.results = self.describe_models(
            {name: directory / name for name in ACCEPTED},
            create=[{"directory": directory / name, **model} for name, model in models.items()])

    def describe_models(self, paths, **request):
        requests = [{"directory": path, "sequences": self.sequences} for path in paths.values()]
        return dict(zip(paths, run_transformers(self.directory, {"describe": requests, **request})))

    def run_from_checkpoint(self, run_name, name, settings=None):
        """One step at a rate of 0, by default. The [model] table has only layers_per_stage."""
        unset = ["vocab_size", "hidden_size", "intermediate_size", "num_attention_heads"]
        return run_training(self.directory, run_name, {
            **UNCOMPRESSED, **{f"model.{key}": None for key in unset}, "training.steps": 1,
            "training.precision": "bf16",
            "optimizer.learning_rate": 0, "data.initial_weights": name, **(settings or {})})

    def read_loss(self, run_name):
        return read_json_lines(self.directory / run_name / "commits.jsonl")[-1]["validation_loss"]

    def check_refused(self, name, expected_text, settings=None):
        result = self.run_from_checkpoint("refused", name, settings)
        assert result.returncode == 1 and expected_text in result.stderr, name
        assert not (self.directory / "refused").exists()


@pytest.fixture(scope="module")
def checkpoints(tmp_path_factory):
    return Checkpoints(tmp_path_factory.mktemp("checkpoints"))


def check_round_trips(checkpoints):
    exports = {}
    for name, model in ACCEPTED.items():
        result = check_success(checkpoints.run_from_checkpoint(f"run_{name}", name))
        assert checkpoints.read_loss(f"run_{name}") == pytest.approx(
            checkpoints.results[name]["loss"], rel=1e-3), name
        assert ("unties" in result.stderr) == ("tie_word_embeddings" in model["config"]), name
        exports[name] = export_model(
            checkpoints.directory / f"run_{name}", checkpoints.directory / f"export_{name}",
            "--dtype", "bf16" if model["dtype"] == "bfloat16" else "fp32")

    for name, result in checkpoints.describe_models(exports).items():
        original = checkpoints.results[name]
        assert result["loss"] == pytest.approx(original["loss"], rel=1e-6), name
        assert result["class"] == original["class"].replace("Mistral", "Llama")
        config = json.loads((exports[name] / "config.json").read_text())
        expected = dict(ACCEPTED[name]["config"])
        if name == "mistral_long_window":
            expected["max_position_embeddings"] = expected["sliding_window"]
        for key in ["num_attention_heads", "num_key_value_heads", "head_dim",
                    "max_position_embeddings"]:
            assert config[key] == expected[key], (name, key)
        is_bf16 = ACCEPTED[name]["dtype"] == "bfloat16"
        assert config["torch_dtype"] == ("bfloat16" if is_bf16 else "float32")
        assert (b'"BF16"' in (exports[name] / "model.safetensors").read_bytes()[:1000]) == is_bf16


def check_losses_in_int8(checkpoints):
    for name in ACCEPTED:
        check_success(checkpoints.run_from_checkpoint(f"int8_{name}", name,
                                                      {"training.precision": "int8"}))
        assert checkpoints.read_loss(f"int8_{name}") == pytest.approx(
            checkpoints.results[name]["loss"], rel=5e-3), name


def check_compressed_training(checkpoints):
    """At the default ratio, a trained checkpoint remains a plain model of its type."""
    settings = {"compression.ratio": 8, "compression.rank": None, "compression.bits": None,
                "compression.quantizer": None, "training.precision": "int8", "training.steps": 3,
                "training.microbatch_size": SEQUENCE_COUNT, "training.validation_microbatches": 1,
                "optimizer.learning_rate": 0.01}
    exports = {}
    for name in ["llama3", "qwen2", "qwen3"]:
        check_success(checkpoints.run_from_checkpoint(f"tuned_{name}", name, settings))
        exports[name] = export_model(checkpoints.directory / f"tuned_{name}",
                                     checkpoints.directory / f"tuned_export_{name}")
        assert not list(exports[name].glob("modeling*"))
    for name, result in checkpoints.describe_models(exports).items():
        assert result["class"] == checkpoints.results[name]["class"]
        assert result["loss"] < 0.99 * checkpoints.results[name]["loss"]
        assert result["loss"] == pytest.approx(checkpoints.read_loss(f"tuned_{name}"), rel=2e-3)


def check_given_settings(checkpoints):
    check_success(checkpoints.run_from_checkpoint("repeated", "qwen2",
                                                  {"model.num_key_value_heads": 4}))
    assert checkpoints.read_loss("repeated") == pytest.approx(checkpoints.results["qwen2"]["loss"],
                                                              rel=1e-3)
    checkpoints.check_refused("llama_absent_keys", "rope_theta = 10000", {"model.rope_theta": 5e5})
    checkpoints.check_refused("qwen2", "num_key_value_heads = 2", {"model.num_key_value_heads": 1})
    checkpoints.check_refused("llama3", "rope_scaling", {"model.rope_scaling.factor": 1})


def check_missing_head(checkpoints):
    path = shutil.copytree(checkpoints.directory / "llama2", checkpoints.directory / "incomplete")
    index_path = path / "model.safetensors.index.json"
    shard = json.loads(index_path.read_text())["weight_map"]["lm_head.weight"]
    (path / shard).unlink()
    checkpoints.check_refused("incomplete", f"lists {shard}")
    index_path.unlink()
    checkpoints.check_refused("incomplete", "lm_head.weight is missing")


def check_index_selects_the_files(checkpoints):
    path = shutil.copytree(checkpoints.directory / "llama2", checkpoints.directory / "cloned")
    (path / "consolidated.safetensors").write_text("version https://git-lfs.github.com/spec/v1\n")
    check_success(checkpoints.run_from_checkpoint("run_cloned", "cloned"))
    assert checkpoints.read_loss("run_cloned") == checkpoints.read_loss("run_llama2")


def test_checkpoints_have_the_loss_of_transformers_or_are_refused(checkpoints):
    check_round_trips(checkpoints)
    check_losses_in_int8(checkpoints)
    check_compressed_training(checkpoints)
    check_given_settings(checkpoints)
    check_missing_head(checkpoints)
    check_index_selects_the_files(checkpoints)
    for name, (_, expected_text) in REFUSED.items():
        checkpoints.check_refused(name, expected_text)
