"""Times farpipe's kernels, oneDNN and PyTorch in alternation, and prints Markdown tables.

Ratios compare best rounds, because other load on the machine can only slow a round down.
"""

import argparse
import itertools
import json
import os
import statistics
import subprocess
from collections import defaultdict
from pathlib import Path

# hidden size, intermediate size, head count, timed iterations per round
PRECISIONS = ("bf16", "int8")
PYTORCH_BLOCKS = {"20m": (512, 640, 8, 1), "1300m": (2048, 5632, 16, 1)}
BENCHMARK_FILTERS = {"20m": "Peak|_20m|/512", "1300m": "Peak|_1300m|5632|2048/2048/2048"}
# Stops glibc from returning freed tensors to the kernel, so that PyTorch pays for no page faults.
ENVIRONMENT = {
    "OMP_NUM_THREADS": "1",
    "MALLOC_MMAP_MAX_": "0",
    "MALLOC_TRIM_THRESHOLD_": str(2**34),
}

Samples = dict[str, list[float]]


def read_command_output(command: list[str]) -> str:
    environment = os.environ | ENVIRONMENT
    return subprocess.run(
        command, env=environment, check=True, stdout=subprocess.PIPE, text=True
    ).stdout


def run_round(arguments: argparse.Namespace, seconds: Samples, gflops: Samples) -> None:
    command = [arguments.binary, "--benchmark_format=json", "--benchmark_min_time=0.02"]
    command.append("--benchmark_enable_random_interleaving=true")
    command.append(f"--benchmark_filter={BENCHMARK_FILTERS[arguments.model]}")
    for result in json.loads(read_command_output(command))["benchmarks"]:
        name = result["name"].removesuffix("/manual_time").removesuffix("/iterations:1")
        seconds[name].append(result["real_time"] / 1e9)
        gflops[name].append(result.get("flops", 0) / 1e9)
    script = str(Path(__file__).with_name("pytorch_block.py"))
    sizes = map(str, PYTORCH_BLOCKS[arguments.model])
    seconds[f"PyTorch/block_{arguments.model}"] += json.loads(
        read_command_output([arguments.python, script, *sizes])
    )


def format_range(samples: list[float], scale: float = 1) -> str:
    values = [sample * scale for sample in samples]
    return f"{statistics.median(values):.0f} ({min(values):.0f}-{max(values):.0f})"


def print_gemm_table(gflops: Samples) -> None:
    print("| product, m/k/n | farpipe | oneDNN | ratio |\n| --- | --- | --- | --- |")
    for name in sorted(name for name in gflops if name.startswith("RunFarpipe/")):
        ours, theirs = gflops[name], gflops[name.replace("Farpipe", "Onednn")]
        ratio = max(ours) / max(theirs)
        label = name.removeprefix("RunFarpipe/")
        print(f"| {label} | {format_range(ours)} | {format_range(theirs)} | {ratio:.2f} |")


def print_stage_table(model: str, seconds: Samples, gflops: Samples) -> None:
    peak = max(gflops["MeasurePeak"])
    print(f"\nPeak: {format_range(gflops['MeasurePeak'])} GFLOP/s\n")
    print("| part | ms | of bf16 peak | PyTorch ms | against PyTorch | 4 threads |")
    print("| --- | --- | --- | --- | --- | --- |")
    for part, precision in itertools.product((f"block_{model}", f"head_{model}"), PRECISIONS):
        name = f"RunStage/{part}/threads:{{}}/int8:{int(precision == 'int8')}"
        best = min(seconds[name.format(1)])
        cells = [f"{part}, {precision}", format_range(seconds[name.format(1)], 1e3)]
        cells.append(f"{max(gflops[name.format(1)]) / peak:.0%}")
        peer = seconds.get(f"PyTorch/{part}")
        cells.append(format_range(peer, 1e3) if peer else "")
        cells.append(f"{min(peer) / best:.2f}x" if peer else "")
        cells.append(f"{best / min(seconds[name.format(4)]):.2f}x")
        print(f"| {' | '.join(cells)} |")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", default="build/benchmarks/kernels/kernel_benchmark")
    parser.add_argument("--python", required=True, help="an interpreter with PyTorch 2.4 or later")
    parser.add_argument("--model", choices=PYTORCH_BLOCKS, default="20m")
    parser.add_argument("--rounds", type=int, default=15)
    arguments = parser.parse_args()
    seconds: Samples = defaultdict(list)
    gflops: Samples = defaultdict(list)
    for _ in range(arguments.rounds):
        run_round(arguments, seconds, gflops)
    print_gemm_table(gflops)
    print_stage_table(arguments.model, seconds, gflops)


if __name__ == "__main__":
    main()
