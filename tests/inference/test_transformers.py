"""Checks export and initial weights against the Hugging Face transformers library."""

import json
import os
import pathlib
import subprocess

import pytest

from launched_run import check_success, run_farpipe
from trained_run import (PROJECTED, UNCOMPRESSED, VOCAB_SIZE, evaluate_model, export_model,
                         prepare_corpus, train_model)

PEER_PYTHON = os.environ.get("FARPIPE_PEER_PYTHON")
PROMPT = "GNU GENERAL"

pytestmark = pytest.mark.skipif(
    not PEER_PYTHON, reason="FARPIPE_PEER_PYTHON does not name a Python that has transformers")


def run_transformers(directory, request):
    result = subprocess.run(
        [PEER_PYTHON, pathlib.Path(__file__).with_name("transformers_client.py")],
        input=json.dumps(request, default=str), capture_output=True, text=True,
        env={**os.environ, "HF_HUB_OFFLINE": "1", "HF_HOME": str(directory / "cache")})
    return json.loads(check_success(result).stdout)


def test_exports_compute_the_same_function(tmp_path):
    sequences = prepare_corpus(tmp_path)
    # The settings, the class, and the loss's tolerance: exports do not quantize.
    variants = {
        "plain": ({**UNCOMPRESSED, "model.rope_theta": 500}, "LlamaForCausalLM", 5e-4),
        "projected": ({**PROJECTED, "model.layers_per_stage": [0, 2, 1, 0],
                       "compression.boundary.1": {"ratio": 1}}, "FarpipeForCausalLM", 5e-4),
        "quantized": ({"compression.bits": 6}, "FarpipeForCausalLM", 1e-2),
    }
    requests = []
    for name, (settings, _, _) in variants.items():
        train_model(tmp_path, name, settings)
        requests.append({"directory": export_model(tmp_path / name, tmp_path / f"{name}_export"),
                         "sequences": sequences, "prompt": PROMPT})

    for name, result in zip(variants, run_transformers(tmp_path, {"describe": requests})):
        _, class_name, tolerance = variants[name]
        assert result["class"] == class_name
        assert result["loss"] == pytest.approx(evaluate_model(tmp_path / name)["loss"], tolerance)
        text = check_success(run_farpipe("generate", tmp_path / name, "--prompt", PROMPT,
                                         "--max-tokens", 4, "--temperature", 0)).stdout
        assert result["generated"] + "\n" == text


def test_run_starts_from_llama_safetensors(tmp_path):
    sequences = prepare_corpus(tmp_path)
    config = {"vocab_size": VOCAB_SIZE, "hidden_size": 32, "intermediate_size": 40,
              "num_hidden_layers": 3, "num_attention_heads": 4, "rms_norm_eps": 1e-5,
              "initializer_range": 0.3}
    models = [
        {"directory": tmp_path / "bf16", "dtype": "bfloat16", "config": config},
        {"directory": tmp_path / "shared", "dtype": "float16",
         "config": {**config, "num_key_value_heads": 2, "tie_word_embeddings": True}},
    ]
    requests = [{"directory": model["directory"], "sequences": sequences} for model in models]
    results = run_transformers(tmp_path, {"create": models, "describe": requests})
    for model, result in zip(models, results):
        commits = train_model(tmp_path, f"from_{model['dtype']}", {
            **UNCOMPRESSED, "model.num_attention_heads": 4, "optimizer.learning_rate": 0,
            "training.steps": 1, "data.initial_weights": str(model["directory"])})
        assert commits[0]["validation_loss"] == pytest.approx(result["loss"], rel=2e-3)
