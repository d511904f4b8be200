"""A cluster has the digests of `train` with every architecture feature."""

import pytest

from launched_run import create_workers

FEATURES = {"model.num_key_value_heads": 1, "model.head_dim": 24, "model.qk_norm": True,
            "model.attention_bias": True, "model.rope_scaling.factor": 4, "training.z_loss": 1e-3,
            "training.mask_documents": True, "training.end_of_document_token": 3,
            "training.steps": 10}


@pytest.mark.parametrize("precision", ["bf16", "int8"])
def test_cluster_equals_train(run, precision):
    run.launch_and_check(create_workers([1, 2, 1]), {**FEATURES, "training.precision": precision})
