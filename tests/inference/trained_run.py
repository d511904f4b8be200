"""Small runs on real text, for the tests of evaluate, generate and export."""

import json
import os
import pathlib
import struct
import subprocess

import pytest

from launched_run import (DEFAULT_SETTINGS, check_success, read_json_lines, run_farpipe,
                          write_shard, write_toml)

TEXT_PATH = "/usr/share/common-licenses/GPL-3"  # Part of every Debian and Ubuntu system.
VOCAB_SIZE = 400
SEQUENCE_LENGTH = 32
SEQUENCE_COUNT = 8
UNCOMPRESSED = {"compression.ratio": 1, "compression.rank": 0, "compression.bits": 0}
PROJECTED = {"compression.quantizer": "bf16", "compression.bits": 16}
PEER_PYTHON = os.environ.get("FARPIPE_PEER_PYTHON")

requires_transformers = pytest.mark.skipif(
    not PEER_PYTHON, reason="FARPIPE_PEER_PYTHON does not name a Python that has transformers")


def run_transformers(directory, request):
    result = subprocess.run(
        [PEER_PYTHON, pathlib.Path(__file__).with_name("transformers_client.py")],
        input=json.dumps(request, default=str), capture_output=True, text=True,
        env={**os.environ, "HF_HUB_OFFLINE": "1", "HF_HOME": str(directory / "cache")})
    return json.loads(check_success(result).stdout)


def call_client(script_name, calls):
    """Each call is the name of a function of that script, and its arguments."""
    result = subprocess.run([PEER_PYTHON, pathlib.Path(__file__).with_name(script_name)],
                            input=json.dumps(calls, default=str), capture_output=True, text=True)
    return json.loads(check_success(result).stdout)


def prepare_corpus(directory):
    """Also writes sample.bin, all of which SEQUENCE_COUNT validation microbatches read."""
    check_success(run_farpipe("prepare", TEXT_PATH, "--vocab-size", VOCAB_SIZE,
                              "--output", directory / "corpus", "--threads", 1))
    shard = min(directory.glob("corpus/train_*.bin")).read_bytes()
    tokens = struct.unpack_from(f"<{SEQUENCE_COUNT * SEQUENCE_LENGTH + 1}H", shard, 1024)
    write_shard(directory / "sample.bin", tokens)
    return [tokens[first:first + SEQUENCE_LENGTH + 1]
            for first in range(0, len(tokens) - 1, SEQUENCE_LENGTH)]


def run_training(directory, name, settings):
    """Trains into `directory / name`, on the corpus of prepare_corpus. None unsets a setting."""
    settings = {
        **DEFAULT_SETTINGS, "model.vocab_size": VOCAB_SIZE, "data.train": "corpus/train_*.bin",
        "data.validation": "sample.bin", "training.sequence_length": SEQUENCE_LENGTH,
        "training.validation_microbatches": SEQUENCE_COUNT, "training.validate_every": 5,
        "training.steps": 40, **settings}
    write_toml(directory / f"{name}.toml",
               {key: value for key, value in settings.items() if value is not None})
    return run_farpipe("train", directory / f"{name}.toml", "--output", directory / name,
                       "--threads", 1)


def train_model(directory, name, settings):
    check_success(run_training(directory, name, settings))
    return read_json_lines(directory / name / "commits.jsonl")


def evaluate_model(*arguments):
    return json.loads(check_success(run_farpipe("evaluate", *arguments, "--threads", 2)).stdout)


def export_model(source, output_directory, *arguments):
    check_success(run_farpipe("export", source, "--output", output_directory, *arguments))
    return output_directory
