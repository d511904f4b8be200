"""A Llama model that was trained through farpipe's compressed stage boundaries.

Each boundary is part of the function. With the projector B, and with the offsets
o_s = anchors[s](input_ids) of the stages before and after it, boundary s maps the residual stream
x to (x - o_s) B B^T + o_{s+1}. Stage 0's anchors are the embedding. The quantization that
training adds is omitted.

    model = AutoModelForCausalLM.from_pretrained(directory, trust_remote_code=True)
"""

from functools import partial
from typing import Any

import torch
from torch import Tensor, nn
from transformers import LlamaConfig, LlamaForCausalLM


class FarpipeConfig(LlamaConfig):
    """Adds `anchor_ranks`, by stage, and `boundaries`, by boundary."""

    model_type = "farpipe"


class Anchors(nn.Module):
    """One stage's token-dependent offsets."""

    def __init__(self, config: FarpipeConfig, rank: int) -> None:
        super().__init__()
        self.weight = nn.Parameter(torch.zeros(config.vocab_size, rank))
        self.expansion = nn.Parameter(torch.zeros(config.hidden_size, rank), requires_grad=False)

    def forward(self, input_ids: Tensor) -> Tensor:
        return self.weight[input_ids] @ self.expansion.T


class FarpipeForCausalLM(LlamaForCausalLM):
    config_class = FarpipeConfig

    def __init__(self, config: FarpipeConfig) -> None:
        super().__init__(config)
        self.anchors = nn.ModuleDict(
            {str(stage): Anchors(config, rank)
             for stage, rank in enumerate(config.anchor_ranks) if stage > 0 and rank > 0})
        self.projectors = nn.ParameterDict()
        next_modules = [*self.model.layers, self.model.norm]
        for index, boundary in enumerate(config.boundaries):
            if boundary["rank"] > 0:
                self.projectors[str(index)] = nn.Parameter(
                    torch.zeros(config.hidden_size, boundary["rank"]), requires_grad=False)
                next_modules[boundary["next_layer"]].register_forward_pre_hook(
                    partial(self._cross_boundary, index), with_kwargs=True)
        self._input_ids = None
        self.model.register_forward_pre_hook(self._record_input_ids, with_kwargs=True)
        self.post_init()

    def _record_input_ids(self, _module: nn.Module, args: Any, kwargs: Any) -> Any:
        self._input_ids = args[0] if args else kwargs.get("input_ids")
        if self._input_ids is None:
            raise ValueError("the anchors need input_ids; inputs_embeds is not supported")
        # The layers get the IDs as an argument, because gradient checkpointing repeats their calls
        # after later forward passes. The final norm gets no such argument, and is never repeated.
        return args, {**kwargs, "anchor_ids": self._input_ids}

    def _compute_offsets(self, stage: int, input_ids: Tensor) -> Tensor:
        anchors = self.anchors[str(stage)] if stage > 0 else self.model.embed_tokens
        return anchors(input_ids)

    def _cross_boundary(self, index: int, _module: nn.Module, args: Any, kwargs: Any) -> Any:
        hidden = args[0]
        input_ids = kwargs.get("anchor_ids", self._input_ids)
        projector = self.projectors[str(index)]
        uses_anchors = self.config.boundaries[index]["uses_anchors"]
        if uses_anchors:
            hidden = hidden - self._compute_offsets(index, input_ids)
        hidden = hidden @ projector @ projector.T
        if uses_anchors:
            hidden = hidden + self._compute_offsets(index + 1, input_ids)
        return (hidden, *args[1:]), kwargs
