#!/usr/bin/env python3
"""Times the tasks of one stage in several builds of microbatch_benchmark, on one core.

The builds run each task in turns and in random order, so other load on the host slows all alike.
Prints the median CPU time of the first build, and the median of each other build's ratio to it.
"""

import argparse
import os
import random
import shlex
import statistics
import subprocess
from collections import defaultdict

MICROBATCH_TASKS = ("forward", "input_gradient", "weight_gradient")


def run_next_task(process: "subprocess.Popen[str]") -> tuple[str, float, str]:
    """Returns the task's name, its CPU time in ms and the digest of its result."""
    assert process.stdin and process.stdout
    print(file=process.stdin, flush=True)
    line = process.stdout.readline()
    if not line:
        raise SystemExit(f"{process.args!r} exited with status {process.wait()}")
    name, milliseconds, digest = line.split()
    return name, float(milliseconds), digest


def measure_tasks(
    processes: "list[subprocess.Popen[str]]", step_count: int
) -> tuple[dict[str, list[list[float]]], set[int]]:
    """Returns the times by task, turn and build, and the builds whose results differ."""
    times: dict[str, list[list[float]]] = defaultdict(list)
    differing_builds = set()
    while len(times.get("update", [])) < step_count:
        order = random.sample(range(len(processes)), len(processes))
        results = [result for _, result in sorted((i, run_next_task(processes[i])) for i in order)]
        times[results[0][0]].append([result[1] for result in results])
        differing_builds |= {i for i, result in enumerate(results) if result[2] != results[0][2]}
    return times, differing_builds


def print_times(times: dict[str, list[list[float]]]) -> None:
    rows = {}
    for name, turns in times.items():
        baseline = statistics.median(turn[0] for turn in turns)
        rows[name] = [
            baseline * statistics.median(turn[build] / turn[0] for turn in turns)
            for build in range(len(turns[0]))
        ]
    rows["microbatch"] = [sum(parts) for parts in zip(*(rows[name] for name in MICROBATCH_TASKS))]
    for name, (baseline, *others) in rows.items():
        print(f"{name:16}{baseline:8.1f} ms", *(f"{other / baseline:7.3f}" for other in others))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument(
        "--build", action="append", required=True, help="a command that runs microbatch_benchmark"
    )
    parser.add_argument("--steps", type=int, default=20, help="repetitions of the step")
    parser.add_argument("arguments", nargs="+", help="CONFIG STAGE [table.key=value]...")
    options = parser.parse_args()
    os.sched_setaffinity(0, [random.choice(sorted(os.sched_getaffinity(0)))])
    processes = [
        subprocess.Popen(
            shlex.split(build) + options.arguments,
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            text=True,
        )
        for build in options.build
    ]
    times, differing_builds = measure_tasks(processes, options.steps)
    for process in processes:
        process.communicate()
    print_times(times)
    for build in sorted(differing_builds):
        print(f"The results of {options.build[build]} differ from those of {options.build[0]}.")


if __name__ == "__main__":
    main()
