#!/usr/bin/python3
"""Compares workers with several threads against as many independent one-thread runs.

Each workload is configs/fenmark.toml cut down to one worker per stage in one site: `worker` has one
stage, `pipeline` has four, and `large` has one stage with the layer shapes of the 1.3B model. A
step includes its sum and update. The one-thread runs execute at once, so they show what the
machine's shared cores, caches and memory allow. Needs a free core per stage and thread.

Example: benchmarks/thread_scaling.py large --threads 24 --repeats 3
"""

import argparse
import concurrent.futures
import json
import pathlib
import statistics
import tempfile

from run_benchmark import REPOSITORY, run_launch

# The head costs about as much as a layer, so the last stage of the pipeline has none.
LAYERS_PER_STAGE = {"worker": [1], "pipeline": [1, 1, 1, 0], "large": [1]}
LARGE_ARGUMENTS = ["--set=model.hidden_size=2048", "--set=model.intermediate_size=5632",
                   "--set=model.num_attention_heads=16", "--set=training.microbatches=16"]


def read_update_interval(output_directory: pathlib.Path) -> float:
    """Returns the mean seconds between stage 0's updates. A large stage commits far less often."""
    events = [json.loads(line) for path in output_directory.rglob("events.jsonl")
              for line in path.read_text().splitlines()]
    times = [float(event["time"]) for event in events
             if event["event"] == "update" and event["stage"] == 0]
    return (max(times) - min(times)) / (len(times) - 1)


def measure_step(workload: str, thread_count: int, step_count: int,
                 extra_arguments: list[str]) -> tuple[float, str]:
    """Returns the mean step in seconds, and the final digest."""
    layers = LAYERS_PER_STAGE[workload]
    workers = ", ".join(f'{{ name = "s{stage}", stage = {stage} }}' for stage in range(len(layers)))
    arguments = [f"--threads={thread_count}", f"--set=model.layers_per_stage={layers}",
                 f"--set=cluster.workers=[{workers}]", "--set=cluster.links=[]",
                 # Otherwise each of the one-thread runs would claim the whole machine's memory.
                 f"--set=runtime.activation_memory_mib={512 * thread_count}",
                 *(LARGE_ARGUMENTS if workload == "large" else ["--set=training.microbatches=32"]),
                 *extra_arguments]
    with tempfile.TemporaryDirectory() as directory:
        summary = run_launch(REPOSITORY / "configs" / "fenmark.toml", pathlib.Path(directory),
                             step_count, arguments)
        return read_update_interval(pathlib.Path(directory)), summary["digest"]


def compare_thread_counts(workload: str, thread_count: int, step_count: int,
                          extra_arguments: list[str]) -> list[str]:
    threaded_seconds, threaded_digest = measure_step(workload, thread_count, step_count,
                                                     extra_arguments)
    with concurrent.futures.ThreadPoolExecutor(thread_count) as executor:
        copies = list(executor.map(lambda _: measure_step(workload, 1, step_count, extra_arguments),
                                   range(thread_count)))
    for _, digest in copies:
        if digest != threaded_digest:
            raise RuntimeError(
                f"{thread_count} threads gave digest {threaded_digest}, not {digest}")
    copy_seconds = statistics.harmonic_mean([seconds for seconds, _ in copies])
    return [workload, f"{threaded_seconds:.2f}", f"{copy_seconds:.2f}",
            f"{copy_seconds / (thread_count * threaded_seconds):.0%}"]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False,
                                     formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("workloads", nargs="+", choices=list(LAYERS_PER_STAGE))
    parser.add_argument("--threads", type=int, default=4)
    parser.add_argument("--steps", type=int, default=3, help="the first is not timed")
    parser.add_argument("--repeats", type=int, default=1, help="the workloads alternate")
    options, extra_arguments = parser.parse_known_args()
    header = ["workload", f"step on {options.threads} threads, s", "step of a one-thread run, s",
              "share of their total speed"]
    rows = [compare_thread_counts(workload, options.threads, options.steps, extra_arguments)
            for _ in range(options.repeats) for workload in options.workloads]
    for cells in [header, ["---"] * len(header), *rows]:
        print("| " + " | ".join(cells) + " |")


if __name__ == "__main__":
    main()
