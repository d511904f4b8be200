"""Replicas exchange and apply a sum in segments, with the digests of `farpipe train`."""

from launched_run import create_fault, create_workers

SETTINGS = {"model.layers_per_stage": [2, 1], "training.steps": 14,
            "optimizer.clip_group_parameters": 1000}


def test_segmented_updates_survive_kills_and_pauses(run):
    run.launch_and_check(create_workers([3, 2]), SETTINGS, [
        create_fault("kill", "s0a", after_step=3, until_step=6),
        create_fault("pause", "s1a", after_step=8, until_step=11)])
