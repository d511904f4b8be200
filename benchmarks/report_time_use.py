#!/usr/bin/python3
"""Prints Markdown tables of how the machines of compare_builds.py's runs spend a step.

A step begins with the first forward task of stage 0. A machine has finished a phase when its last
job of that kind has ended. All figures are means over the timed steps. The machines' time is
counted up to the moment when 90% of them have updated:
  computing  in a compute job. On one core, that includes the CPU time of the next three rows
  sending    CPU time of the event loop, which sends and receives; and of other processes and the
             kernel, which carry the packets
  on disk    in a disk job, which has its own thread
  waiting    in no compute job, by the input that the machine's next job needed

Example: benchmarks/report_time_use.py results/ --label new
"""

import argparse
import collections
import math
import pathlib
import statistics

from report_steps import Record, Run, read_runs

TASKS = ["forward", "backward", "weight_gradient"]
PHASES = [*TASKS, "sum", "update"]
# A large stage's update consists of several jobs.
JOB_NAMES = {"update": ["update", "update_segment", "update_direction", "update_application"]}
# A machine with over this multiple of its stage's median is slower, or has more work.
OUTLIER_FACTOR = 1.25


def get_percentile(values: list[float], share: float) -> float:
    return sorted(values)[math.ceil(share * len(values)) - 1]


def get_step_start(run: Run, step: int) -> float:
    return float(min(job["start"] for job in run.jobs[step, 0, "forward"]))


def list_step_jobs(run: Run, step: int, phases: list[str]) -> list[Record]:
    """Leaves out the sums and updates of replicas that trail, such as standbys."""
    jobs = []
    for stage in range(run.last_stage + 1):
        contributors = {job["worker"] for job in run.jobs[step, stage, "forward"]}
        jobs += [job for phase in phases for name in JOB_NAMES.get(phase, [phase])
                 for job in run.jobs[step, stage, name] if job["worker"] in contributors]
    return jobs


def find_last_jobs(jobs: list[Record]) -> list[Record]:
    """Returns each machine's last job, sorted by its end."""
    last_jobs = {job["worker"]: job for job in sorted(jobs, key=lambda job: job["end"])}
    return sorted(last_jobs.values(), key=lambda job: job["end"])


def name_wait(job: Record, is_first_of_step: bool) -> str:
    if job["name"] == "load" or (job["name"] == "forward" and is_first_of_step):
        return "the first activation of a step, or the codec"
    causes = {"forward": "a later activation", "backward": "a gradient",
              "weight_gradient": "a gradient"}
    return causes.get(job["name"], "other replicas' sums")


def measure_machine(worker: Record, begin: float, end: float) -> dict[str, float]:
    """Returns the seconds of each use of the machine between `begin` and `end`."""
    def clip(start: float, stop: float) -> float:
        return max(min(stop, end) - max(start, begin), 0)

    seconds: dict[str, float] = collections.defaultdict(float)
    covered_until = begin
    started_steps = set()
    for job in sorted(worker["jobs"], key=lambda job: job["start"]):
        if job["name"] == "disk":
            seconds["on disk"] += clip(job["start"], job["end"])
            continue
        cause = name_wait(job, job["step"] not in started_steps)
        if job["name"] == "forward":
            started_steps.add(job["step"])
        seconds[f"waiting for {cause}"] += clip(covered_until, job["start"])
        kind = "tasks" if job["name"] in TASKS else "sums, updates and loads"
        seconds[f"computing: {kind}"] += clip(max(covered_until, job["start"]), job["end"])
        covered_until = max(covered_until, job["end"])
    seconds["waiting, with no further job"] += clip(covered_until, end)
    for first, second in zip(worker["cpu_samples"], worker["cpu_samples"][1:]):
        weight = clip(first[0], second[0]) / (second[0] - first[0])
        seconds["sending: the event loop's CPU time"] += weight * (second[2] - first[2])
        if len(first) > 4:
            seconds["sending: CPU time outside the worker"] += weight * (
                second[4] - first[4] - second[1] + first[1])
    return seconds


def explain_last_job(run: Run, last_job: Record) -> str:
    """Compares the machine of `last_job` with the other machines of its stage."""
    step, stage, name = last_job["step"], last_job["stage"], last_job["worker"]
    durations = collections.defaultdict(list)
    for job in run.jobs[step, stage, "backward"]:
        durations[job["worker"]].append(job["end"] - job["start"])
    stage_median = statistics.median(value for values in durations.values() for value in values)
    if name in durations and statistics.median(durations[name]) > OUTLIER_FACTOR * stage_median:
        return "a slower machine"
    busy_seconds: dict[str, float] = collections.defaultdict(float)
    for job in list_step_jobs(run, step, PHASES):
        busy_seconds[job["worker"]] += job["end"] - job["start"]
    if busy_seconds[name] > OUTLIER_FACTOR * statistics.median(
            busy_seconds[worker] for worker in durations):
        return "more work"
    return "waiting for others"


def print_phases(run: Run, steps: list[int]) -> None:
    print("| phase | machines | half finished, s | 90% | last | the last tenth: stages; causes |")
    print("| --- | --- | --- | --- | --- | --- |")
    for phase in PHASES:
        rows = []
        stages: collections.Counter[int] = collections.Counter()
        causes: collections.Counter[str] = collections.Counter()
        for step in steps:
            jobs = find_last_jobs(list_step_jobs(run, step, [phase]))
            times = [job["end"] - get_step_start(run, step) for job in jobs]
            rows.append([len(jobs), *(get_percentile(times, share) for share in (0.5, 0.9, 1))])
            for job in jobs[-math.ceil(len(jobs) / 10):]:
                stages[job["stage"]] += 1
                causes[explain_last_job(run, job)] += 1
        count, *times = map(statistics.mean, zip(*rows))
        print(f"| {phase} | {count:.0f} |", *(f"{value:.2f} |" for value in times),
              ", ".join(str(stage) for stage, _ in stages.most_common(2)) + ";",
              ", ".join(f"{cause} {cause_count / causes.total():.0%}"
                        for cause, cause_count in causes.most_common()), "|")


def print_uses(run: Run, steps: list[int]) -> None:
    sites = sorted({worker["site"] for worker in run.workers})
    seconds: dict[str, dict[str, float]] = collections.defaultdict(
        lambda: collections.defaultdict(float))
    totals: dict[str, float] = collections.defaultdict(float)
    for step in steps:
        begin = get_step_start(run, step)
        updates = find_last_jobs(list_step_jobs(run, step, ["update"]))
        end = get_percentile([job["end"] for job in updates], 0.9)
        for worker in run.workers:
            uses = measure_machine(worker, begin, end)
            for column in ("all", worker["site"]):
                totals[column] += end - begin
                for use, value in uses.items():
                    seconds[use][column] += value
    columns = ["all", *sites]
    print("| share of the machines' time |", *(f"{column} |" for column in columns))
    print("| --- " * (len(columns) + 1) + "|")
    for use, values in sorted(seconds.items()):
        if values["all"] > 0:
            print(f"| {use} |", *(f"{values[column] / totals[column]:.1%} |" for column in columns))


def print_limits(run: Run, steps: list[int]) -> None:
    """A task's cost is the first quartile of its durations, which is that of a fast machine."""
    def get_cost(stage: int, name: str) -> float:
        return get_percentile([job["end"] - job["start"] for step in steps
                               for job in run.jobs[step, stage, name]], 0.25)

    stages = range(run.last_stage + 1)
    microbatch_count = len({job["microbatch"] for job in run.jobs[steps[0], 0, "forward"]})
    work = sum(microbatch_count * get_cost(stage, name) for stage in stages for name in TASKS)
    work += 2 * sum(get_cost(stage, "update") for stage in stages)
    core_count = sum(worker.get("speed", 1) * worker.get("threads", 1) for worker in run.workers)
    chain = sum(get_cost(stage, name) for stage in stages for name in TASKS[:2])
    chain += get_cost(0, "weight_gradient") + get_cost(0, "update")
    begin, end = get_step_start(run, steps[0]), get_step_start(run, steps[-1] + 1)
    step_seconds = (end - begin) / len(steps)
    busy_core_count = 0.0
    for worker in run.workers:
        samples = [sample for sample in worker["cpu_samples"] if begin <= sample[0] <= end]
        if len(samples) > 1:
            busy_core_count += (samples[-1][1] - samples[0][1]) / (samples[-1][0] - samples[0][0])
    durations = [get_step_start(run, step + 1) - get_step_start(run, step) for step in steps]
    print(f"{run.label}: {len(run.workers)} machines, steps {steps[0]} to {steps[-1]},",
          f"{step_seconds:.2f} s per step ({min(durations):.2f} to {max(durations):.2f})")
    if peaks_mib := [peak for worker in run.workers if (peak := worker.get("peak_memory_mib"))]:
        print(f"Peak memory per worker: {min(peaks_mib)} to {max(peaks_mib)} MiB")
    print("Lower bounds:")
    print(f"- {chain:.2f} s: one microbatch's tasks and one update, without messages")
    print(f"- {step_seconds * busy_core_count / core_count:.2f} s: the workers' CPU",
          f"time on {core_count:g} nominal cores")
    # The jobs of a worker with several threads overlap, so their durations do not add up.
    if all(worker.get("threads", 1) == 1 for worker in run.workers):
        print(f"- {work / core_count:.2f} s: each task once and each update twice on those cores")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__,
                                     formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("directories", nargs="+", type=pathlib.Path, help="searched recursively")
    parser.add_argument("--first-step", type=int, default=4, help="the first step that is timed")
    parser.add_argument("--label", help="skips the runs with other labels")
    arguments = parser.parse_args()
    for run in read_runs(arguments.directories):
        started_steps = [step for step, stage, name in run.jobs if (stage, name) == (0, "forward")]
        # With delayed microbatches, a step starts before the previous one has finished.
        steps = [step for step in range(arguments.first_step, max(started_steps, default=0))
                 if step in run.commit_times]
        if arguments.label not in (None, run.label) or not steps:
            continue
        for print_section in (print_limits, print_phases, print_uses):
            print_section(run, steps)
            print()


if __name__ == "__main__":
    main()
