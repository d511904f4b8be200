#!/usr/bin/python3
"""Compares the predictions of `farpipe plan` with measured steps.

Without --results, each benchmark runs under `farpipe launch` on this machine, which needs a free
core per worker. A number in place of its name is the seed of a random, uneven cluster.

With --results, the steps are those that compare_builds.py has recorded on separate machines,
without faults. Each machine's speed is taken from the durations of its jobs.

Other options go to `farpipe plan` and `farpipe launch`.

Examples:
  benchmarks/validate_plan.py fenmark fenmark-spread 1 2 3
  benchmarks/validate_plan.py fenmark --results results/ --label new --profile profile.json
"""

import argparse
import itertools
import json
import pathlib
import random
import subprocess
import tempfile
import tomllib
from typing import Any

from report_steps import Run, read_runs
from run_benchmark import BINARY, REPOSITORY, read_mean_step_seconds, run_launch

SITES = ["east", "central", "west"]
# A worker that `launch` stops for a fraction f of the time needs 1 + 0.18 f times as long per task
# as its speed implies. See journal/planner.md.
THROTTLE_OVERHEAD = 0.18


def generate_overrides(seed: int, throttle_overhead: float = 0) -> list[str]:
    """Returns the --set options that turn configs/fenmark.toml into a random job."""
    generator = random.Random(seed)
    stage_count = generator.randint(3, 6)
    workers = []
    for stage in range(stage_count):
        for replica in range(generator.randint(1, 4)):
            is_remote = replica > 0 and generator.random() < 0.2
            home_site = SITES[stage * len(SITES) // stage_count]
            site = generator.choice(SITES) if is_remote else home_site
            speed = generator.choice([1.0, 1.0, 0.7, 0.5, 0.3])
            workers.append(f'{{ name = "s{stage}r{replica}", stage = {stage}, site = "{site}", '
                           f'speed = {speed / (1 + throttle_overhead * (1 - speed))} }}')
    links = [f'{{ sites = ["{first}", "{second}"], round_trip_ms = {generator.randint(10, 120)}, '
             f'mbit_per_second = {generator.choice([25, 50, 100, 300])} }}'
             for first, second in itertools.combinations(SITES, 2)]
    settings = {
        "model.layers_per_stage": [generator.randint(1, 2) for _ in range(stage_count)],
        "training.microbatches": generator.choice([12, 24, 40]),
        "training.sequence_length": generator.choice([512, 1024]),
        "training.update_delay": generator.choice([0, 0, 1]),
        "compression.ratio": generator.choice([1, 4, 8, 16]),
        "cluster.workers": f"[{', '.join(workers)}]",
        "cluster.links": f"[{', '.join(links)}]",
    }
    return [f"--set={key}={value}" for key, value in settings.items()]


def sum_task_seconds(report: dict[str, Any]) -> float:
    """Returns the CPU time of one microbatch over all stages, from a plan or a summary."""
    return sum(float(stage[f"{task}_seconds"]) for stage in report["stages"]
               for task in ("forward", "backward", "weight_gradient"))


def run_plan(config_path: pathlib.Path, arguments: list[str]) -> dict[str, Any]:
    plan: dict[str, Any] = json.loads(subprocess.check_output(
        [BINARY, "plan", str(config_path), "--predict-only", "--json", *arguments]))
    return plan


def get_config_path(name: str) -> pathlib.Path:
    return REPOSITORY / "configs" / f"{'fenmark' if name.isdigit() else name}.toml"


def compare_launch(name: str, step_count: int, common_arguments: list[str]) -> list[str]:
    config_path = get_config_path(name)
    arguments = (generate_overrides(int(name)) if name.isdigit() else []) + common_arguments
    plan = nominal_plan = run_plan(config_path, arguments)
    if name.isdigit():
        plan = run_plan(config_path,
                        generate_overrides(int(name), THROTTLE_OVERHEAD) + common_arguments)
    with tempfile.TemporaryDirectory() as directory:
        summary = run_launch(config_path, pathlib.Path(directory), step_count, arguments)
        # Commits can come in bursts, so the mean is taken. It leaves out the first three steps, in
        # which speeds and link rates are measured, and the last, which has no successor.
        step_seconds = read_mean_step_seconds(pathlib.Path(directory), 3, step_count - 1)
    link = max(plan["links"], key=lambda name: plan["links"][name]["limit_seconds"])
    pairs = [(plan["step_seconds"], step_seconds),
             (sum_task_seconds(plan), sum_task_seconds(summary)),
             (plan["step_limit_seconds"], summary["step_limit_seconds"]),
             (plan["links"][link]["limit_seconds"], summary["links"][link]["limit_seconds"])]
    return [name, f"{pairs[0][0] / pairs[0][1] - 1:+.0%}",
            f"{nominal_plan['step_seconds'] / step_seconds - 1:+.0%}",
            *(f"{predicted:.2f} / {measured:.2f}" for predicted, measured in pairs),
            f"{plan['bottleneck']} / {summary['bottleneck']}"]


def measure_speed(run: Run, worker: dict[str, Any], stages: list[dict[str, Any]],
                  network_cpu_ms_per_megabyte: float) -> float:
    """Returns the profiled time of the worker's jobs over their duration, less the part of it that
    the simulator adds itself: that of the event loop and the network."""
    begin, end = run.get_interval()
    jobs = [job for job in worker["jobs"]
            if begin <= job["start"] <= end and f"{job['name']}_seconds" in stages[0]]
    if not jobs:
        return float(worker["speed"])
    samples = [row for row in worker["cpu_samples"] if begin <= row[0] <= end]
    loop_share = (samples[-1][2] - samples[0][2]) / (samples[-1][0] - samples[0][0])
    size_bytes = sum(worker["received_bytes"].values()) + sum(
        other["received_bytes"].get(worker["name"], 0) for other in run.workers)
    network_share = (1e-9 * network_cpu_ms_per_megabyte * size_bytes /
                     (worker["cpu_samples"][-1][0] - worker["start_time"]))
    job_share = max(1 - loop_share / worker["speed"] - network_share, 0.5)
    return float(sum(stages[job["stage"]][f"{job['name']}_seconds"] for job in jobs) /
                 (job_share * sum(job["end"] - job["start"] for job in jobs)))


def compare_recorded_run(run: Run, config_path: pathlib.Path, options: argparse.Namespace,
                         arguments: list[str]) -> list[str]:
    stages = json.loads(options.profile.read_text())["stages"]
    network_cpu_ms = options.network_cpu_ms_per_megabyte
    speeds = [measure_speed(run, worker, stages, network_cpu_ms) for worker in run.workers]
    links = [f'{{ sites = {json.dumps(link["sites"])}, round_trip_ms = {link["round_trip_ms"]}, '
             f'mbit_per_second = {options.link_factor * link["mbit_per_second"]} }}'
             for link in tomllib.loads(config_path.read_text())["cluster"]["links"]]
    # No worker's speed may exceed 1, so the profile becomes that of the fastest.
    workers = [f'{{ name = "{worker["name"]}", stage = {worker["stage"]}, '
               f'site = "{worker["site"]}", speed = {speed / max(speeds):.3f} }}'
               for worker, speed in zip(run.workers, speeds)]
    stages = [{key: value / max(speeds) if key.endswith("_seconds") else value
               for key, value in stage.items()} for stage in stages]
    microbatch_count = 1 + max(job["microbatch"] for job in run.list_jobs("forward"))
    with tempfile.NamedTemporaryFile("w") as profile:
        json.dump({"stages": stages}, profile)
        profile.flush()
        plan = run_plan(config_path, [
            f"--profile={profile.name}", f"--set=cluster.workers=[{', '.join(workers)}]",
            f"--set=cluster.links=[{', '.join(links)}]",
            f"--set=training.microbatches={microbatch_count}",
            f"--network-cpu-ms-per-megabyte={network_cpu_ms}", *arguments])
    step_seconds = run.compute_step_seconds()
    return [f"{run.label}, {len(workers)} workers, {microbatch_count} microbatches",
            f"{plan['step_seconds'] / step_seconds - 1:+.0%}",
            f"{plan['step_seconds']:.2f} / {step_seconds:.2f}"]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False,
                                     formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("benchmarks", nargs="+", help="a name in configs/, or a seed")
    parser.add_argument("--steps", type=int, default=12, help="of each launch")
    parser.add_argument("--results", nargs="+", type=pathlib.Path, help="searched recursively")
    parser.add_argument("--label", nargs="+", help="selects runs of --results; default: all")
    parser.add_argument("--first-step", type=int, default=3, help="of --results that is timed")
    parser.add_argument("--profile", type=pathlib.Path,
                        help="the output of `farpipe plan --predict-only --json` for the benchmark")
    parser.add_argument("--network-cpu-ms-per-megabyte", type=float, default=2.5,
                        help="of the machines of --results, as for `farpipe plan`")
    parser.add_argument("--link-factor", type=float, default=1,
                        help="the part of their links' rates that TCP delivers as payload")
    options, extra_arguments = parser.parse_known_args()
    if options.results:
        if len(options.benchmarks) != 1 or not options.profile:
            parser.error("--results requires one benchmark and --profile")
        header = ["predicted / measured", "error", "step, s"]
        config_path = get_config_path(options.benchmarks[0])
        rows = [compare_recorded_run(run, config_path, options, extra_arguments)
                for run in read_runs(options.results, options.first_step)
                if run.steps and run.label in (options.label or [run.label])]
    else:
        header = ["predicted / measured", "error at delivered speeds", "error", "step, s",
                  "tasks of a microbatch, s", "step limit, s", "busiest link, s", "bottleneck"]
        rows = [compare_launch(name, options.steps, extra_arguments)
                for name in options.benchmarks]
    for cells in [header, ["---"] * len(header), *rows]:
        print("| " + " | ".join(cells) + " |")


if __name__ == "__main__":
    main()
