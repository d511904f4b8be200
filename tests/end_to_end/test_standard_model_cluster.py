"""A standard model on several workers, whose validation messages bypass the codec."""

from launched_run import create_workers


def test_has_the_digests_of_one_process(run):
    run.configure(create_workers([1, 1, 1]), {
        "compression.standard_model": True, "compression.quantizer": "transform",
        "compression.rank": 0, "compression.bits": 0, "training.microbatch_size": 32,
        "training.steps": 12, "training.validate_every": 2})
    run.check_finished(run.launch())
