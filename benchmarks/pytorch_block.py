"""Prints the seconds that PyTorch eager takes for one decoder block's forward and backward pass.

Everything is bf16, on one thread. The output is a JSON list with one entry per iteration.
"""

import argparse
import json
import time

import torch
from pytorch_model import DecoderBlock

SEQUENCE_LENGTH = 2048


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    for name in ("hidden_size", "intermediate_size", "head_count", "iteration_count"):
        parser.add_argument(name, type=int)
    arguments = parser.parse_args()
    torch.set_num_threads(1)
    block = DecoderBlock(
        arguments.hidden_size, arguments.intermediate_size, arguments.head_count, SEQUENCE_LENGTH
    ).bfloat16()
    hidden = torch.randn(1, SEQUENCE_LENGTH, arguments.hidden_size).bfloat16().requires_grad_()
    gradient = torch.randn_like(hidden)
    durations = []
    for _ in range(1 + arguments.iteration_count):
        block.zero_grad()
        hidden.grad = None
        start = time.perf_counter()
        block(hidden).backward(gradient)
        durations.append(time.perf_counter() - start)
    print(json.dumps(durations[1:]))  # The first iteration is a warm-up.


if __name__ == "__main__":
    main()
