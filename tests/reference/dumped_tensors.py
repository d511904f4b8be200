"""Runs dump_run, and converts its output to the tensors of reference_trainer.py."""

import json
import pathlib
import subprocess

import torch

from launched_run import BINARY, check_success

UNCOMPRESSED = ["compression={ratio=1,rank=0,bits=0}"]
# A lossy quantizer has no counterpart in the reference. The large step makes updates measurable.
PROJECTED = ["compression={quantizer='bf16',rank=12,bits=16,projector_step=2}"]
FOLDED = [*PROJECTED, "compression.fold_bases=true"]


def run_dump_program(arguments):
    """Returns the output, with its settings as a dictionary."""
    command = [pathlib.Path(BINARY).with_name("dump_run"), *arguments, "optimizer.gradient_bits=15"]
    dump = json.loads(check_success(subprocess.run(command, capture_output=True, text=True)).stdout)
    dump["settings"] = {name: json.loads(value)
                        for name, value in (line.split(" = ") for line in dump["settings"])}
    return dump


def load_tensors(entries):
    return {name: torch.tensor(entry["values"], dtype=torch.float64).view(entry["shape"])
            for name, entry in entries.items()}


def collect_gradients(weights, entries):
    """A projector's gradient is the total of its two stages' terms."""
    sums = load_tensors(entries)
    gradients = {}
    for name, weight in weights.items():
        if name.startswith("projectors."):
            prefix = name.replace("projectors", "boundaries")
            gradients[name] = (sums[f"{prefix}.output_codec.projector"]
                               + sums[f"{prefix}.input_codec.projector"])
        elif not name.endswith("expansion"):
            gradients[name] = sums[name].view_as(weight)
    return gradients


def measure_relative_error(actual, expected):
    return ((actual - expected).norm() / expected.norm()).item()
