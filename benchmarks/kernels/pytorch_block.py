"""Prints the seconds that PyTorch eager takes for one decoder block's forward and backward pass.

Everything is bf16, on one thread, with fused attention and fused RMSNorm. The output is a JSON
list with one entry per iteration.
"""

import argparse
import json
import time

import torch
from torch import Tensor, nn
from torch.nn import functional

SEQUENCE_LENGTH = 2048


class Block(nn.Module):
    def __init__(self, hidden_size: int, intermediate_size: int, head_count: int) -> None:
        super().__init__()
        self.head_size = hidden_size // head_count
        self.attention_norm = nn.RMSNorm(hidden_size, eps=1e-5)
        self.query_key_value = nn.Linear(hidden_size, 3 * hidden_size, bias=False)
        self.output = nn.Linear(hidden_size, hidden_size, bias=False)
        self.feed_forward_norm = nn.RMSNorm(hidden_size, eps=1e-5)
        self.gate = nn.Linear(hidden_size, intermediate_size, bias=False)
        self.up = nn.Linear(hidden_size, intermediate_size, bias=False)
        self.down = nn.Linear(intermediate_size, hidden_size, bias=False)
        frequencies = 10000 ** -(torch.arange(0, self.head_size, 2) / self.head_size)
        angles = torch.outer(torch.arange(SEQUENCE_LENGTH), frequencies).repeat(1, 2)
        self.cosines = angles.cos().bfloat16()
        self.sines = angles.sin().bfloat16()

    def rotate_heads(self, heads: Tensor) -> Tensor:
        first, second = heads.chunk(2, dim=-1)
        return heads * self.cosines + torch.cat((-second, first), dim=-1) * self.sines

    def forward(self, hidden: Tensor) -> Tensor:
        projections = self.query_key_value(self.attention_norm(hidden)).chunk(3, dim=-1)
        query, key, value = (
            projection.unflatten(-1, (-1, self.head_size)).transpose(1, 2)
            for projection in projections
        )
        heads = functional.scaled_dot_product_attention(
            self.rotate_heads(query), self.rotate_heads(key), value, is_causal=True
        )
        hidden = hidden + self.output(heads.transpose(1, 2).flatten(2))
        normalized = self.feed_forward_norm(hidden)
        return hidden + self.down(functional.silu(self.gate(normalized)) * self.up(normalized))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    for name in ("hidden_size", "intermediate_size", "head_count", "iteration_count"):
        parser.add_argument(name, type=int)
    arguments = parser.parse_args()
    torch.set_num_threads(1)
    block = Block(arguments.hidden_size, arguments.intermediate_size, arguments.head_count)
    block.bfloat16()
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
