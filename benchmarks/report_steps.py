#!/usr/bin/python3
"""Reports the runs of compare_builds.py: step times, digests, and where each step's time goes.

A step lasts from one start of the first stage to the next, and is divided into:
  fill     until the last stage starts
  passes   until the last stage's last input gradient, while the busiest site's workers compute
  waiting  the rest of that interval
  drain    until the first stage's last weight gradient
  sums     until the first stage's update starts
  update   until the first stage starts again; negative if steps overlap

Example: benchmarks/report_steps.py results/ --timeline 4
Exits with 1 if two workers, two runs of one label, or a run and the reference disagree about a
digest.
"""

import argparse
import collections
import gzip
import json
import pathlib
import statistics
import sys
from typing import Any

Record = dict[str, Any]
PHASES = ["fill", "passes", "waiting", "drain", "sums", "update"]


class Run:
    def __init__(self, workers: list[Record], first_step: int) -> None:
        self.workers = workers
        self.label = workers[0]["label"]
        self.commit_times: dict[int, float] = {}
        self.digests = collections.defaultdict(set)
        self.jobs = collections.defaultdict(list)  # By step, stage and name.
        for worker in workers:
            for commit in worker["commits"]:
                step = commit["step"]
                self.commit_times[step] = min(self.commit_times.get(step, commit["time"]),
                                              commit["time"])
                self.digests[step].add(commit["digest"][:8])
            for job in worker["jobs"]:
                job.update(worker=worker["name"], stage=job.get("stage", worker["stage"]))
                self.jobs[job["step"], job["stage"], job["name"]].append(job)
        self.last_stage = max(worker["stage"] for worker in workers)
        self.steps = range(first_step, max(self.commit_times, default=0) + 1)

    def get_interval(self) -> tuple[float, float]:
        return self.commit_times[self.steps[0] - 1], self.commit_times[self.steps[-1]]

    def compute_step_seconds(self) -> float:
        begin, end = self.get_interval()
        return (end - begin) / len(self.steps)

    def list_first_times(self, key: tuple[int, int, str], group: str, field: str) -> list[float]:
        """Returns the sorted `field` of the first job of each `group`; repeated work is ignored."""
        times: dict[Any, float] = {}
        for job in sorted(self.jobs[key], key=lambda job: job["start"]):
            times.setdefault(job[group], job[field])
        return sorted(times.values())

    def get_start_time(self, step: int, stage: int) -> float:
        times = self.list_first_times((step, stage, "forward"), "worker", "start")
        return times[len(times) // 3]

    def compute_busy_seconds_by_site(self, begin: float, end: float) -> dict[str, float]:
        """Returns the mean time that each site's workers spend in compute jobs."""
        seconds = collections.defaultdict(list)
        for worker in self.workers:
            seconds[worker["site"]].append(sum(
                max(min(job["end"], end) - max(job["start"], begin), 0)
                for job in worker["jobs"] if job["name"] != "disk"))
        return {site: statistics.mean(values) for site, values in sorted(seconds.items())}

    def split_step(self, step: int) -> list[float]:
        """Returns the seconds of each of PHASES."""
        start, filled = self.get_start_time(step, 0), self.get_start_time(step, self.last_stage)
        passed = self.list_first_times((step, self.last_stage, "backward"), "microbatch", "end")[-1]
        drained = self.list_first_times((step, 0, "weight_gradient"), "microbatch", "end")[-1]
        summed = statistics.median(job["start"] for job in self.jobs[step, 0, "update"])
        busy = max(self.compute_busy_seconds_by_site(filled, passed).values())
        return [filled - start, busy, passed - filled - busy, drained - passed, summed - drained,
                self.get_start_time(step + 1, 0) - summed]

    def list_jobs(self, name: str) -> list[Record]:
        return [job for (step, _, job_name), jobs in self.jobs.items()
                if job_name == name and step in self.steps for job in jobs]

    def compute_usage(self) -> list[float]:
        """Returns the mean increase of each counter of the samples, per worker and step."""
        begin, end = self.get_interval()
        increases = []
        for worker in self.workers:
            if samples := [row for row in worker["cpu_samples"] if begin <= row[0] <= end]:
                increases.append([last - first for first, last in zip(samples[0], samples[-1])])
        return [statistics.mean(values) / len(self.steps) for values in zip(*increases)][1:]


def read_runs(directories: list[pathlib.Path], first_step: int = 3, since: float = 0) -> list[Run]:
    """Returns the runs that started at the Unix time `since` or later, in order."""
    results: dict[tuple[float, str], dict[str, Record]] = collections.defaultdict(dict)
    for directory in directories:
        for path in directory.rglob("*.json.gz"):
            worker = json.loads(gzip.decompress(path.read_bytes()))
            if worker["start_time"] >= since:
                results[worker["start_time"], worker["label"]][worker["name"]] = worker
    return [Run(list(results[key].values()), first_step) for key in sorted(results)]


def print_run(run: Run) -> None:
    times = [run.workers[0]["start_time"], *sorted(run.commit_times.values())]
    print(f"{run.label} ({len(run.workers)} workers): commit gaps",
          *(f"{later - earlier:.1f}" for earlier, later in zip(times, times[1:])))
    if not run.steps:
        print("  too few commits; the longest log ends with:",
              max((worker["log"] for worker in run.workers), key=len)[-300:])
        return
    splits = [run.split_step(step) for step in run.steps if run.jobs[step + 1, 0, "forward"]]
    print(f"  step {run.compute_step_seconds():.2f} s:", ", ".join(
        f"{phase} {statistics.mean(values):.2f}" for phase, values in zip(PHASES, zip(*splits))))
    forwards = [(job["step"], job["stage"], job["microbatch"]) for job in run.list_jobs("forward")]
    busy_seconds = run.compute_busy_seconds_by_site(*run.get_interval())
    microbatch_count = len({microbatch for _, _, microbatch in forwards})
    total_speed = sum(worker.get("speed", 1) for worker in run.workers
                      if "delay_seconds" not in worker)
    print(f"  {microbatch_count / run.compute_step_seconds() / total_speed:.3f} microbatches per",
          "second and unit of nominal speed")
    process_seconds, loop_seconds, segment_count, *_ = run.compute_usage()
    print(f"  per worker and step: {process_seconds:.2f} CPU s, {loop_seconds:.3f} of them in the",
          f"event loop ({loop_seconds / process_seconds:.1%})",
          f"; {segment_count:.0f} TCP segments")
    print("  busy s per step:", *(f"{site} {seconds / len(run.steps):.2f}"
                                  for site, seconds in busy_seconds.items()),
          f"; repeated forward passes {len(forwards) / len(set(forwards)) - 1:.1%}",
          f"; updates per step {len(run.list_jobs('update')) / len(run.steps):.0f}",
          f"; digest of step 2 {'/'.join(run.digests[2])}")


def print_timeline(run: Run, step: int) -> None:
    """Prints each replica's jobs in `step`: the count, first start, last end and median ms."""
    origin = run.get_start_time(step, 0)
    for stage in range(run.last_stage + 1):
        for worker in sorted(run.workers, key=lambda worker: (worker["site"], worker["name"])):
            cells = []
            for name in ["forward", "backward", "weight_gradient", "sum", "update"]:
                jobs = [job for job in run.jobs[step, stage, name]
                        if job["worker"] == worker["name"]]
                if jobs:
                    median_ms = 1e3 * statistics.median(job["end"] - job["start"] for job in jobs)
                    cells.append(f"{name[0]} {len(jobs):2} {jobs[0]['start'] - origin:5.2f}"
                                 f"..{jobs[-1]['end'] - origin:5.2f} {median_ms:3.0f}")
            if cells:
                print(f"    stage {stage} {worker['name']:4} {worker['site']:7}", " | ".join(cells))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__,
                                     formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("directories", nargs="+", type=pathlib.Path, help="searched recursively")
    parser.add_argument("--first-step", type=int, default=3, help="the first step that is timed")
    parser.add_argument("--since", type=float, default=0, help="skips runs before this Unix time")
    parser.add_argument("--timeline", type=int, metavar="STEP")
    parser.add_argument("--label", help="skips the runs with other labels")
    parser.add_argument("--reference", type=pathlib.Path, metavar="COMMITS_JSONL",
                        help="of `farpipe train` with the same settings")
    arguments = parser.parse_args()
    lines = arguments.reference.read_text().splitlines() if arguments.reference else []
    reference = {commit["step"]: commit["digest"][:8] for commit in map(json.loads, lines)}
    step_seconds = collections.defaultdict(list)
    digests: dict[tuple[str, int], set[str]] = collections.defaultdict(set)
    for run in read_runs(arguments.directories, arguments.first_step, arguments.since):
        if arguments.label not in (None, run.label):
            continue
        print_run(run)
        if reference:
            steps = run.digests.keys() & reference.keys()
            equal_count = sum(run.digests[step] == {reference[step]} for step in steps)
            print(f"  {equal_count} of {len(run.digests)} commits equal the reference's,",
                  f"which has {len(steps)} of these steps")
            for step in steps:
                digests[run.label, step].add(reference[step])
        if arguments.timeline in run.commit_times:
            print_timeline(run, arguments.timeline)
        if run.steps:
            step_seconds[run.label].append(run.compute_step_seconds())
        for step, values in run.digests.items():
            digests[run.label, step] |= values
    for label, seconds in step_seconds.items():
        print(f"{label}: seconds per step", *(f"{value:.2f}" for value in seconds))
    if disputed := [key for key, values in digests.items() if len(values) > 1]:
        sys.exit(f"the digests differ for (label, step) {disputed}")


if __name__ == "__main__":
    main()
