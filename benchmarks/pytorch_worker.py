"""One rank of the PyTorch peer: a pipeline stage with data-parallel replicas over gloo, in bf16.

Usage: pytorch_worker.py PLAN RANK, where PLAN is the JSON file that compare_pytorch.py writes. Rank
r runs stage r % stage_count of pipeline r // stage_count. It neither saves nor validates.
"""

import glob
import json
import sys
import tempfile
import time
from pathlib import Path
from typing import Any

import numpy
import torch
import torch.distributed as distributed
from torch import Tensor, nn
from torch.distributed.pipelining import PipelineStage, Schedule1F1B, ScheduleGPipe
from torch.distributed.pipelining.schedules import _PipelineScheduleRuntime

from pytorch_model import DecoderBlock

LLMC_HEADER_BYTES = 1024
# Without bf16 instructions PyTorch is about 9 times faster in fp32. Transfers are bf16 either way.
COMPUTE_TYPE = torch.bfloat16 if "avx512_bf16" in Path("/proc/cpuinfo").read_text() else torch.float


class Cast(nn.Module):
    def __init__(self, dtype: torch.dtype) -> None:
        super().__init__()
        self.dtype = dtype

    def forward(self, tensor: Tensor) -> Tensor:
        return tensor.to(self.dtype)


def create_stage_module(plan: dict[str, Any], stage: int) -> nn.Module:
    model = plan["model"]
    hidden_size = model["hidden_size"]
    module = nn.Sequential()
    if stage == 0:
        module.add_module("embedding", nn.Embedding(model["vocab_size"], hidden_size))
    module.add_module("input_cast", Cast(COMPUTE_TYPE))
    for layer in range(model["layers_per_stage"][stage]):
        module.add_module(f"block{layer}", DecoderBlock(
            hidden_size, model["intermediate_size"], model["num_attention_heads"],
            plan["training"]["sequence_length"]))
    if stage == len(model["layers_per_stage"]) - 1:
        module.add_module("norm", nn.RMSNorm(hidden_size, eps=1e-5))
        module.add_module("head", nn.Linear(hidden_size, model["vocab_size"], bias=False))
    else:
        module.add_module("output_cast", Cast(torch.bfloat16))
    return module


class ReplicaOptimizer:
    """Sums the replicas' bf16 gradients, and applies Muon and AdamW to fp32 master weights."""

    def __init__(self, module: nn.Module, plan: dict[str, Any], replicas: Any) -> None:
        self.replicas = replicas
        self.max_norm = len(plan["model"]["layers_per_stage"]) ** -0.5
        masters = {name: weight.detach().clone() for name, weight in module.named_parameters()}
        self.masters = list(masters.values())
        self.weights = list(module.to(COMPUTE_TYPE).parameters())
        rate = plan["optimizer"]["learning_rate"]
        adamw_groups, matrices = [], []
        for name, master in masters.items():
            if name.startswith("block") and master.dim() == 2:
                matrices.append(master)
            else:
                scale = {"embedding.weight": 5, "head.weight": 0.2}.get(name, 0.5)
                adamw_groups.append({"params": [master], "lr": rate * scale})
        self.optimizers = [torch.optim.Muon(matrices, lr=rate, weight_decay=0),
                           torch.optim.AdamW(adamw_groups, betas=(0.9, 0.95), weight_decay=0)]
        self.warmups = [
            torch.optim.lr_scheduler.LambdaLR(
                optimizer, lambda index: min(1, (index + 1) / plan["optimizer"]["warmup_steps"]))
            for optimizer in self.optimizers]

    @torch.no_grad()
    def update_weights(self) -> None:
        total = torch.cat([weight.grad.flatten() for weight in self.weights]).bfloat16()
        distributed.all_reduce(total, group=self.replicas)
        sizes = [master.numel() for master in self.masters]
        for master, gradient in zip(self.masters, total.float().split(sizes)):
            master.grad = gradient.view_as(master)
        nn.utils.clip_grad_norm_(self.masters, self.max_norm)
        for optimizer, warmup in zip(self.optimizers, self.warmups):
            optimizer.step()
            warmup.step()
        for weight, master in zip(self.weights, self.masters):
            weight.copy_(master)
            weight.grad = None


def list_overlapped_actions(stage: int, stage_count: int, microbatch_count: int,
                            depth: int) -> list[str]:
    """Returns 1F1B with `depth` microbatches in flight per later stage, in PyTorch's notation.

    gloo starts a transfer only once its receive is posted. The stock schedules post it when they
    need the tensor, and so wait for every transfer; this one posts all receives first.
    """
    has_previous, has_next = stage > 0, stage < stage_count - 1
    microbatches = range(microbatch_count)
    actions = [("RECV_F", index) for index in microbatches if has_previous]
    actions += [("RECV_B", index) for index in microbatches if has_next]
    lead = depth * (stage_count - 1 - stage)
    for forward in range(microbatch_count + lead):
        if forward < microbatch_count:
            actions += [("F", forward)] + [("SEND_F", forward)] * has_next
        if forward >= lead:
            actions += [("B", forward - lead)] + [("SEND_B", forward - lead)] * has_previous
    return [f"{stage}{name}{index}" for name, index in actions]


def create_schedule(plan: dict[str, Any], stage: PipelineStage, microbatch_count: int) -> Any:
    def compute_loss(logits: Tensor, targets: Tensor) -> Tensor:
        loss = nn.functional.cross_entropy(logits.flatten(0, 1), targets.flatten())
        return loss / plan["training"]["microbatches"]

    name, _, depth = plan["schedule"].partition("-")
    if name != "overlapped":
        schedule_class = {"gpipe": ScheduleGPipe, "1f1b": Schedule1F1B}[name]
        return schedule_class(stage, microbatch_count, compute_loss, scale_grads=False)
    schedule = _PipelineScheduleRuntime([stage], microbatch_count, compute_loss, scale_grads=False)
    with tempfile.NamedTemporaryFile("w") as file:
        for index in range(stage.num_stages):
            actions = list_overlapped_actions(index, stage.num_stages, microbatch_count, int(depth))
            print(*actions, sep=",", file=file, flush=True)
        schedule._load_csv(file.name, format="compute_comms")
    return schedule


def read_sequences(plan: dict[str, Any], step: int, pipeline: int) -> Tensor:
    """Returns the pipeline's random [sequences, sequence_length + 1] windows of a 16-bit shard."""
    tokens = numpy.memmap(min(glob.glob(plan["train_pattern"])), "<u2", "r", LLMC_HEADER_BYTES)
    training = plan["training"]
    row_size = training["sequence_length"] + 1
    starts = numpy.random.default_rng([training["seed"], step, pipeline]).integers(
        len(tokens) - row_size, size=(plan["shares"][pipeline] * training["microbatch_size"], 1))
    return torch.from_numpy(tokens[starts + numpy.arange(row_size)].astype(numpy.int64))


def train_stage(plan: dict[str, Any], rank: int) -> None:
    stage_count, pipeline_count = len(plan["model"]["layers_per_stage"]), len(plan["shares"])
    pipeline, stage_index = divmod(rank, stage_count)
    ranks = torch.arange(pipeline_count * stage_count).view(pipeline_count, stage_count)
    distributed.init_process_group("gloo", init_method=plan["rendezvous"], rank=rank,
                                   world_size=ranks.numel())
    pipeline_group, _ = distributed.new_subgroups_by_enumeration(ranks.tolist())
    replica_group, _ = distributed.new_subgroups_by_enumeration(ranks.T.tolist())

    torch.manual_seed(stage_index)  # Replicas start from equal weights.
    module = create_stage_module(plan, stage_index)
    optimizer = ReplicaOptimizer(module, plan, replica_group)
    stage = PipelineStage(module, stage_index, stage_count, torch.device("cpu"),
                          group=pipeline_group)
    schedule = create_schedule(plan, stage, plan["shares"][pipeline])
    for step in range(1, plan["step_count"] + 1):
        sequences = read_sequences(plan, step, pipeline)
        inputs = [sequences[:, :-1]] if stage.is_first else []
        losses: list[Tensor] = []
        schedule.step(*inputs, target=sequences[:, 1:] if stage.is_last else None, losses=losses,
                      return_outputs=False)
        optimizer.update_weights()
        if stage.is_last and pipeline == 0:
            loss = torch.stack(losses).float().mean().item() * plan["training"]["microbatches"]
            with open(plan["commits_path"], "a") as file:
                print(json.dumps({"step": step, "loss": loss, "time": time.time()}), file=file)
    distributed.barrier()
    distributed.destroy_process_group()


if __name__ == "__main__":
    train_stage(json.loads(Path(sys.argv[1]).read_text()), int(sys.argv[2]))
