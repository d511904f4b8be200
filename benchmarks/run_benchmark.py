#!/usr/bin/python3
"""Runs benchmarks of configs/ with `farpipe launch`, and prints their figures as a Markdown table.

Example: benchmarks/run_benchmark.py fenmark fenmark-linkbound --steps 20 --repeats 3
Other options, such as --set compression.ratio=1 or --faults FILE, go to `farpipe launch`.
"""

import argparse
import json
import os
import pathlib
import subprocess
import sys
import tempfile
from typing import Any

REPOSITORY = pathlib.Path(__file__).resolve().parents[1]
BINARY = os.environ.get("FARPIPE_BINARY", str(REPOSITORY / "build" / "farpipe"))


def run_launch(config_path: pathlib.Path, output_directory: pathlib.Path, step_count: int,
               launch_arguments: list[str]) -> dict[str, Any]:
    """Returns summary.json. One validation microbatch keeps the last step as short as the rest."""
    subprocess.run([BINARY, "launch", str(config_path), "--output", str(output_directory),
                    "--set", f"training.steps={step_count}",
                    "--set", "training.validation_microbatches=1", *launch_arguments],
                   stdout=sys.stderr, check=True)
    summary: dict[str, Any] = json.loads((output_directory / "summary.json").read_text())
    return summary


def read_mean_step_seconds(output_directory: pathlib.Path, first_step: int,
                           last_step: int) -> float:
    """Returns the mean gap between the commits of `first_step` and `last_step`."""
    lines = (output_directory / "commits.jsonl").read_text().splitlines()
    first_time, last_time = (float(json.loads(lines[step - 1])["time"])
                             for step in (first_step, last_step))
    return (last_time - first_time) / (last_step - first_step)


def format_figures(summary: dict[str, Any]) -> dict[str, str]:
    median_seconds = summary["median_step_seconds"]
    return {
        "tokens/s": f"{summary['tokens_per_second']:,.0f}",
        "first commit, s": f"{summary['first_commit_seconds']:.2f}",
        "median step, s": f"{median_seconds:.2f}",
        "p99 / median": f"{summary['p99_step_seconds'] / median_seconds:.2f}",
        "step limit, s": f"{summary['step_limit_seconds']:.2f}",
        "limit / median": f"{summary['step_limit_seconds'] / median_seconds:.0%}",
        "with fill and drain, s": f"{summary['step_limit_with_fill_and_drain_seconds']:.2f}",
        "bottleneck": summary["bottleneck"],
        "ratio": f"{summary['min_compression_ratio'] or 1:.2f}",
        "replica MB / step (across sites)":
            f"{summary['replica_bytes_per_step'] / 1e6:.0f} "
            f"({summary['cross_site_replica_bytes_per_step'] / 1e6:.0f})",
        "GFLOP/s per core (peak)": f"{summary['model_flops_per_core_second'] / 1e9:.0f} "
                                   f"({summary['peak_flops_per_core_second'] / 1e9:.0f})",
        "digest": summary["digest"][:8],
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False,
                                     formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("benchmarks", nargs="+", help="a name in configs/, or a TOML file")
    parser.add_argument("--steps", type=int, default=20)
    parser.add_argument("--repeats", type=int, default=1, help="the benchmarks alternate")
    parser.add_argument("--output", type=pathlib.Path, help="keeps the runs in this new directory")
    options, launch_arguments = parser.parse_known_args()

    rows = []
    if options.output:
        options.output.mkdir(parents=True)
    for repeat in range(options.repeats):
        for name in options.benchmarks:
            config_path = (pathlib.Path(name) if name.endswith(".toml")
                           else REPOSITORY / "configs" / f"{name}.toml")
            with tempfile.TemporaryDirectory() as temporary_directory:
                output_directory = pathlib.Path(options.output or temporary_directory,
                                                f"{config_path.stem}.{repeat}")
                summary = run_launch(config_path, output_directory, options.steps, launch_arguments)
            rows.append({"benchmark": config_path.stem, **format_figures(summary)})
    for cells in [rows[0], ["---"] * len(rows[0]), *(row.values() for row in rows)]:
        print("| " + " | ".join(cells) + " |")


if __name__ == "__main__":
    main()
