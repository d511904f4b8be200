"""farpipe's decoder as one would write it for speed in eager PyTorch."""

import torch
import torch.nn.functional as functional
from torch import Tensor, nn


class DecoderBlock(nn.Module):
    """RMSNorm, rotary causal attention and SwiGLU, with fused QKV and gate/up matrices."""

    def __init__(self, hidden_size: int, intermediate_size: int, head_count: int,
                 sequence_length: int) -> None:
        super().__init__()
        self.head_count = head_count
        self.attention_norm = nn.RMSNorm(hidden_size, eps=1e-5)
        self.query_key_value = nn.Linear(hidden_size, 3 * hidden_size, bias=False)
        self.attention_output = nn.Linear(hidden_size, hidden_size, bias=False)
        self.mlp_norm = nn.RMSNorm(hidden_size, eps=1e-5)
        self.gate_up = nn.Linear(hidden_size, 2 * intermediate_size, bias=False)
        self.down = nn.Linear(intermediate_size, hidden_size, bias=False)
        head_size = hidden_size // head_count
        frequencies = 10000.0 ** (-torch.arange(0, head_size, 2) / head_size)
        angles = torch.outer(torch.arange(sequence_length), frequencies).unsqueeze(1)
        self.register_buffer("cosine", angles.cos())
        self.register_buffer("sine", angles.sin())

    def rotate_heads(self, heads: Tensor) -> Tensor:
        first, second = heads.chunk(2, dim=-1)
        return torch.cat([first * self.cosine - second * self.sine,
                          second * self.cosine + first * self.sine], dim=-1)

    def forward(self, hidden: Tensor) -> Tensor:  # [sequences, positions, hidden_size]
        projected = self.query_key_value(self.attention_norm(hidden))
        query, key, value = projected.unflatten(-1, (3, self.head_count, -1)).unbind(2)
        attended = functional.scaled_dot_product_attention(
            self.rotate_heads(query).transpose(1, 2), self.rotate_heads(key).transpose(1, 2),
            value.transpose(1, 2), is_causal=True)
        hidden = hidden + self.attention_output(attended.transpose(1, 2).flatten(2))
        gate, up = self.gate_up(self.mlp_norm(hidden)).chunk(2, dim=-1)
        return hidden + self.down(functional.silu(gate) * up)
