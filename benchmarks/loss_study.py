#!/usr/bin/python3
"""Repeats, tabulates and plots the loss measurements in loss_results.jsonl.

Each line of that file is one run of configs/fenmark.toml: its name, corpus, settings, the commit
that measured it, the run that it is compared with, and its results.

Examples:
  benchmarks/loss_study.py run narrow_muon narrow_muon_8x  # Trains, and replaces their results.
  benchmarks/loss_study.py table
  benchmarks/loss_study.py plot                            # Needs python3-matplotlib.
"""

import argparse
import dataclasses
import json
import resource
import subprocess
from typing import Any, Optional

from run_benchmark import BINARY, REPOSITORY

RESULTS_PATH = REPOSITORY / "benchmarks" / "loss_results.jsonl"
PLOT_PATH = REPOSITORY / "docs" / "images" / "loss.png"
GAP_LIMIT_PERCENT = 3


@dataclasses.dataclass
class Run:
    name: str
    baseline: Optional[str]  # The name of the run that the gap refers to, if there is one.
    series: Optional[str]  # The series of the plot that shows this run.
    corpus: str  # A directory under data/.
    settings: list[str]
    commit: str
    ratio: float  # The lowest over compressed boundaries and directions, from bytes sent.
    validation_losses: dict[str, float]  # By step, ascending.
    cpu_seconds: Optional[int] = None  # Of training and validation; None if the run was resumed.

    def get_final_loss(self) -> float:
        return list(self.validation_losses.values())[-1]


def read_runs() -> dict[str, Run]:
    runs = [Run(**json.loads(line)) for line in RESULTS_PATH.read_text().splitlines()]
    return {run.name: run for run in runs}


def write_runs(runs: dict[str, Run]) -> None:
    RESULTS_PATH.write_text(
        "".join(json.dumps(dataclasses.asdict(run)) + "\n" for run in runs.values()))


def get_child_cpu_seconds() -> float:
    usage = resource.getrusage(resource.RUSAGE_CHILDREN)
    return usage.ru_utime + usage.ru_stime


def measure_run(run: Run) -> None:
    """Trains `run` under runs/loss/, resuming if it was interrupted, and replaces its results."""
    output_directory = REPOSITORY / "runs" / "loss" / run.name
    corpus_directory = REPOSITORY / "data" / run.corpus
    command = [BINARY, "train", str(REPOSITORY / "configs" / "fenmark.toml"),
               "--output", str(output_directory)]
    for setting in [f"data.train={json.dumps([str(corpus_directory / 'train_*.bin')])}",
                    f"data.validation={json.dumps([str(corpus_directory / 'val_*.bin')])}",
                    *run.settings]:
        command += ["--set", setting]
    is_resumed = output_directory.exists()
    start_seconds = get_child_cpu_seconds()
    subprocess.run(command, check=True, cwd=REPOSITORY)
    run.cpu_seconds = None if is_resumed else round(get_child_cpu_seconds() - start_seconds)
    if not (output_directory / "export").exists():  # Other runs start from these weights.
        subprocess.run([BINARY, "export", output_directory, "--output",
                        output_directory / "export"], check=True)
    commits = map(json.loads, (output_directory / "commits.jsonl").read_text().splitlines())
    run.validation_losses = {str(commit["step"]): round(commit["validation_loss"], 4)
                             for commit in commits if "validation_loss" in commit}
    summary = json.loads((output_directory / "summary.json").read_text())
    run.ratio = round(summary["min_compression_ratio"] or 1, 2)
    run.commit = subprocess.check_output(["git", "rev-parse", "--short", "HEAD"], cwd=REPOSITORY,
                                         text=True).strip()


def compute_gaps_percent(run: Run, runs: dict[str, Run]) -> dict[int, float]:
    """Returns the relative excess of `run`'s validation loss over its baseline's, by step."""
    if run.baseline is None:
        return {}
    baseline_losses = runs[run.baseline].validation_losses
    return {int(step): 100 * (loss / baseline_losses[step] - 1)
            for step, loss in run.validation_losses.items() if step in baseline_losses}


def print_table(runs: dict[str, Run]) -> None:
    print("| run | commit | ratio | step | validation loss | gap | against | CPU seconds |")
    print("| --- " * 8 + "|")
    for run in runs.values():
        step = max(map(int, run.validation_losses))
        gap = compute_gaps_percent(run, runs).get(step)
        print(f"| {run.name} | {run.commit} | {run.ratio:.2f} | {step} | {run.get_final_loss():.4f}"
              f" | {'' if gap is None else f'{gap:+.1f}%'} | {run.baseline or ''}"
              f" | {run.cpu_seconds or ''} |")


def plot_gap_against_ratio(axes: Any, runs: dict[str, Run]) -> None:
    for series in dict.fromkeys(run.series for run in runs.values() if run.series):
        members = [run for run in runs.values() if run.series == series]
        gaps = [list(compute_gaps_percent(run, runs).values())[-1] for run in members]
        axes.plot([run.ratio for run in members], gaps, "o", label=series)
    ratios = [8, 16, 32, 64]
    axes.set_xscale("log", base=2)
    axes.set_xticks(ratios, [f"{ratio}x" for ratio in ratios])
    axes.set(title="After 400 steps", xlabel="Compression ratio",
             ylabel="Validation loss against uncompressed, %")


def plot_gap_against_step(axes: Any, runs: dict[str, Run]) -> None:
    for run in runs.values():
        if run.name.startswith("long_") and run.baseline:
            gaps = compute_gaps_percent(run, runs)
            axes.plot(list(gaps), list(gaps.values()), "o-", label=f"fenmark, {run.ratio:.0f}x")
    axes.set(title="Over a long run", xlabel="Step")


def write_plot(runs: dict[str, Run]) -> None:
    from matplotlib.figure import Figure  # The other commands do not need the package.

    figure = Figure(figsize=(10, 4), layout="constrained")
    ratio_axes, step_axes = figure.subplots(1, 2, sharey=True)
    plot_gap_against_ratio(ratio_axes, runs)
    plot_gap_against_step(step_axes, runs)
    for axes in (ratio_axes, step_axes):
        axes.axhline(0, color="black", linewidth=0.8)
        axes.axhline(GAP_LIMIT_PERCENT, color="gray", linestyle="--",
                     label=f"{GAP_LIMIT_PERCENT}% limit")
        axes.grid(alpha=0.3)
        axes.legend()
    figure.savefig(PLOT_PATH, dpi=100)


def main() -> None:
    runs = read_runs()
    parser = argparse.ArgumentParser(description=__doc__,
                                     formatter_class=argparse.RawDescriptionHelpFormatter)
    commands = parser.add_subparsers(dest="command", required=True)
    commands.add_parser("run").add_argument("names", nargs="+", choices=list(runs), metavar="NAME")
    commands.add_parser("table")
    commands.add_parser("plot")
    options = parser.parse_args()
    if options.command == "run":
        for name in options.names:
            measure_run(runs[name])
            write_runs(runs)
    elif options.command == "table":
        print_table(runs)
    else:
        write_plot(runs)


if __name__ == "__main__":
    main()
