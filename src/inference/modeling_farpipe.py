"""A Llama model that was trained through farpipe's compressed stage boundaries.

Each boundary is part of the function. With the projector B, and with the offsets
o_s = anchors[s](input_ids) of the stages before and after it, boundary s maps the residual stream
x to (x - o_s) B B^T + o_{s+1}. Stage 0's anchors are the embedding. The quantization that
training adds is omitted.

The projectors and the anchors' expansions must stay orthonormal. They are buffers, because
transformers makes every parameter that it loads trainable.

    model = AutoModelForCausalLM.from_pretrained(directory, trust_remote_code=True)
"""

from functools import partial
from typing import Any

import torch
from torch import Tensor, nn
from transformers import LlamaConfig, LlamaForCausalLM, LlamaModel, PreTrainedModel


class FarpipeConfig(LlamaConfig):
    """Adds `anchor_ranks`, by stage, and `boundaries`, by boundary."""

    model_type = "farpipe"


class Anchors(nn.Embedding):
    """One stage's token-dependent offsets."""

    def __init__(self, config: FarpipeConfig, rank: int) -> None:
        super().__init__(config.vocab_size, rank)
        self.register_buffer("expansion", torch.zeros(config.hidden_size, rank))

    def forward(self, input_ids: Tensor) -> Tensor:
        return super().forward(input_ids) @ self.expansion.T


class Projectors(nn.Module):
    """Has a buffer for each compressed boundary. Offloading loads them only during a call."""

    def forward(self, hidden: Tensor, index: int) -> Tensor:
        projector = self.get_buffer(str(index))
        return hidden @ projector @ projector.T


class FarpipePreTrainedModel(PreTrainedModel):
    """Loads and resizes the tensors of the boundaries."""

    config_class = FarpipeConfig

    @classmethod
    def from_pretrained(cls, *args: Any, **kwargs: Any) -> Any:
        # Otherwise transformers 4 never loads the buffers of a module that is offloaded to disk.
        return super().from_pretrained(*args, **{**kwargs, "offload_buffers": True})

    def resize_token_embeddings(self, new_num_tokens: int | None = None,
                                pad_to_multiple_of: int | None = None,
                                mean_resizing: bool = True) -> nn.Embedding:
        embedding = super().resize_token_embeddings(new_num_tokens, pad_to_multiple_of,
                                                    mean_resizing)
        anchors = self.base_model.subspaces.anchors
        for stage, table in anchors.items():
            anchors[stage] = self._get_resized_embeddings(table, self.config.vocab_size,
                                                          mean_resizing=mean_resizing)
        return embedding


class FarpipeModel(FarpipePreTrainedModel, LlamaModel):
    def __init__(self, config: FarpipeConfig) -> None:
        super().__init__(config)
        self.subspaces = nn.Module()
        self.subspaces.anchors = nn.ModuleDict(
            {str(stage): Anchors(config, rank)
             for stage, rank in enumerate(config.anchor_ranks) if stage > 0 and rank > 0})
        self.subspaces.projectors = Projectors()
        for index, boundary in enumerate(config.boundaries):
            if boundary["rank"] > 0:
                self.subspaces.projectors.register_buffer(
                    str(index), torch.zeros(config.hidden_size, boundary["rank"]))
                if boundary["next_layer"] < len(self.layers):
                    self.layers[boundary["next_layer"]].register_forward_pre_hook(
                        partial(self._project_layer_input, index), with_kwargs=True)
                else:
                    self.layers[-1].register_forward_hook(
                        partial(self._project_layer_output, index), with_kwargs=True)
        self.register_forward_pre_hook(self._add_anchor_ids, with_kwargs=True)
        self.post_init()

    def _add_anchor_ids(self, _module: nn.Module, args: Any, kwargs: Any) -> Any:
        input_ids = args[0] if args else kwargs.get("input_ids")
        if input_ids is None and kwargs.get("inputs_embeds") is not None:
            input_ids = self._find_nearest_ids(kwargs["inputs_embeds"])
        # The layers get the IDs as an argument, because calls may be concurrent, and gradient
        # checkpointing repeats them after later forward passes.
        return args, {**kwargs, "anchor_ids": input_ids}

    @torch.no_grad()
    def _find_nearest_ids(self, inputs_embeds: Tensor) -> Tensor:
        """Returns the tokens whose embeddings are nearest, which select the anchors."""
        table = self.embed_tokens.weight.float()
        with torch.autocast(table.device.type, enabled=False):
            return (inputs_embeds.float() @ table.T - table.square().sum(-1) / 2).argmax(-1)

    def _compute_offsets(self, stage: int, input_ids: Tensor) -> Tensor:
        anchors = self.subspaces.anchors[str(stage)] if stage > 0 else self.embed_tokens
        return anchors(input_ids)

    def _project_layer_input(self, index: int, _module: nn.Module, args: Any, kwargs: Any) -> Any:
        return (self._cross_boundary(index, args[0], kwargs["anchor_ids"]), *args[1:]), kwargs

    def _project_layer_output(self, index: int, _module: nn.Module, _args: Any, kwargs: Any,
                              hidden: Tensor) -> Tensor:
        return self._cross_boundary(index, hidden, kwargs["anchor_ids"])

    def _cross_boundary(self, index: int, hidden: Tensor, input_ids: Tensor) -> Tensor:
        uses_anchors = self.config.boundaries[index]["uses_anchors"]
        if uses_anchors:
            hidden = hidden - self._compute_offsets(index, input_ids)
        hidden = self.subspaces.projectors(hidden, index)
        if uses_anchors:
            hidden = hidden + self._compute_offsets(index + 1, input_ids)
        return hidden


class FarpipeForCausalLM(FarpipePreTrainedModel, LlamaForCausalLM):
    def __init__(self, config: FarpipeConfig) -> None:
        super().__init__(config)
        self.model = FarpipeModel(config)
        self.post_init()
