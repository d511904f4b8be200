"""Checks exports against the Hugging Face transformers library."""

import pytest

from launched_run import check_success, run_farpipe
from trained_run import (PROJECTED, UNCOMPRESSED, evaluate_model, export_model, prepare_corpus,
                         requires_transformers, run_transformers, train_model)

PROMPT = "GNU GENERAL"

pytestmark = requires_transformers


def test_exports_compute_the_same_function(tmp_path):
    sequences = prepare_corpus(tmp_path)
    # The settings, the class, and the loss's tolerance: exports do not quantize.
    variants = {
        "plain": ({**UNCOMPRESSED, "model.rope_theta": 500}, "LlamaForCausalLM", 5e-4),
        "projected": ({**PROJECTED, "model.layers_per_stage": [0, 2, 1, 0],
                       "compression.boundary.1": {"ratio": 1}}, "FarpipeForCausalLM", 5e-4),
        "quantized": ({"compression.bits": 6}, "FarpipeForCausalLM", 1e-2),
        "qwen3": ({**UNCOMPRESSED, "model.num_key_value_heads": 1, "model.qk_norm": True},
                  "Qwen3ForCausalLM", 5e-4),
        "qwen2": ({**UNCOMPRESSED, "model.qkv_bias": True}, "Qwen2ForCausalLM", 5e-4),
        "projected_qwen2": ({**PROJECTED, "model.qkv_bias": True}, "FarpipeForCausalLM", 5e-4),
        "projected_qwen3": ({**PROJECTED, "model.qk_norm": True, "model.head_dim": 24,
                             "model.attention_bias": True, "model.rope_scaling.factor": 4,
                             "model.rope_scaling.original_max_position_embeddings": 8},
                            "FarpipeForCausalLM", 5e-4),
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
