#!/usr/bin/python3
"""Trains a tiny model for 100,000 steps as a real cluster with restarts, and checks for drift.

Prints, per tenth of the run, the projectors' orthogonality (computed here in fp64 from the saved
files), memory, disk use and step time. Fails if the orthogonality error reaches 1e-6, if it, memory
or disk use outside the commit logs grows, or if the final digest differs from `farpipe train`'s.

Example: benchmarks/drift.py --output runs/drift
"""

import argparse
import contextlib
import json
import pathlib
import re
import struct
import subprocess
import sys
import time
import tomllib
from typing import NamedTuple

import numpy

from run_benchmark import BINARY

CONFIG_PATH = pathlib.Path(__file__).resolve().with_name("drift.toml")
CONFIG = tomllib.loads(CONFIG_PATH.read_text())
WINDOW_COUNT = 10
MAX_GROWTH = 1.5  # Of the second half's maximum over the first half's.
UNRESTARTED_WORKER = "s0a"  # A restart would hide a leak.


class Sample(NamedTuple):
    step: int
    orthogonality_error: float
    resident_bytes: int
    disk_bytes: int  # Without the commit logs, which keep every step.
    commit_log_bytes: int


def write_data(output_directory: pathlib.Path) -> None:
    """Writes the bytes of Python's standard library as the tokens of two llm.c shards."""
    paths = sorted(pathlib.Path(argparse.__file__).parent.glob("*.py"))
    tokens = numpy.frombuffer(b"".join(path.read_bytes() for path in paths), numpy.uint8)
    for name, part in [("train.bin", tokens[:-100000]), ("val.bin", tokens[-100000:])]:
        header = struct.pack("<3i", 20240520, 1, len(part)).ljust(1024, b"\0")
        (output_directory / name).write_bytes(header + part.astype("<u2").tobytes())


def write_restarts(path: pathlib.Path, step_count: int) -> None:
    """Kills another worker in each tenth of the run."""
    names = [worker["name"] for worker in CONFIG["cluster"]["workers"]
             if worker["name"] != UNRESTARTED_WORKER]
    path.write_text("".join(
        f"[[faults]]\naction = 'kill'\ntargets = ['{names[window % len(names)]}']\n"
        f"after_step = {(2 * window + 1) * step_count // (2 * WINDOW_COUNT) + window}\n"
        for window in range(WINDOW_COUNT)))


def compute_orthogonality_error(checkpoint: bytes, step: int) -> float:
    """Returns max|A^T A - I| of the projector that follows the codec state's header."""
    shape = CONFIG["model"]["hidden_size"], CONFIG["compression"]["rank"]
    header = re.search(re.escape(struct.pack("<2I", *shape)) + b"...." +
                       re.escape(struct.pack("<q", step)), checkpoint, re.DOTALL)
    assert header, f"the checkpoint of step {step} has no codec state"
    projector = numpy.frombuffer(checkpoint, "<f4", shape[0] * shape[1], header.end())
    projector = projector.reshape(shape).astype(numpy.float64)
    return float(numpy.abs(projector.T @ projector - numpy.eye(shape[1])).max())


def read_sample(run_directory: pathlib.Path) -> Sample:
    """Reads every checkpoint that has a projector. Raises ValueError if there is none yet."""
    last_stage = len(CONFIG["model"]["layers_per_stage"]) - 1
    steps, errors, disk_bytes, commit_log_bytes = [], [], 0, 0
    for path in run_directory.glob("workers/**/*"):
        with contextlib.suppress(FileNotFoundError):  # The worker has deleted it.
            if path.parent.name == "commits":
                commit_log_bytes += path.stat().st_size
            else:
                disk_bytes += path.stat().st_size
            name = re.fullmatch(r"step(\d+)-stage(\d+)-.*\.checkpoint", path.name)
            if name and int(name[2]) != last_stage:
                errors.append(compute_orthogonality_error(path.read_bytes(), int(name[1])))
                steps.append(int(name[1]))
    pid = int((run_directory / "workers" / UNRESTARTED_WORKER / "pid").read_text())
    resident_pages = int(pathlib.Path(f"/proc/{pid}/statm").read_text().split()[1])
    return Sample(max(steps), max(errors), resident_pages * 4096, disk_bytes, commit_log_bytes)


def run_cluster(arguments: list[str], run_directory: pathlib.Path) -> list[Sample]:
    samples = []
    with subprocess.Popen([BINARY, "launch", *arguments, "--output", str(run_directory)],
                          stdout=subprocess.DEVNULL) as launch:
        while launch.poll() is None:
            time.sleep(0.5)
            with contextlib.suppress(ValueError, FileNotFoundError, ProcessLookupError):
                samples.append(read_sample(run_directory))
    if launch.returncode != 0:
        sys.exit(f"farpipe launch exited with {launch.returncode}")
    return samples


def print_windows(samples: list[Sample], run_directory: pathlib.Path) -> None:
    lines = (run_directory / "commits.jsonl").read_text().splitlines()
    commits = [json.loads(line) for line in lines]
    print("| steps up to | max abs(A^T A - I) | memory, MB | disk, MB | median step, ms "
          "| mean loss |\n| --- | --- | --- | --- | --- | --- |")
    for window in range(WINDOW_COUNT):
        first, last = (len(commits) * index // WINDOW_COUNT for index in (window, window + 1))
        _, error, resident_bytes, disk_bytes, commit_log_bytes = numpy.max(
            [sample for sample in samples if first < sample.step <= last], axis=0)
        step_seconds = numpy.median(numpy.diff([commit["time"] for commit in commits[first:last]]))
        loss = numpy.mean([commit["loss"] for commit in commits[first:last]])
        print(f"| {last:,} | {error:.2e} | {resident_bytes / 1e6:.1f} "
              f"| {(disk_bytes + commit_log_bytes) / 1e6:.1f} | {step_seconds * 1e3:.1f} "
              f"| {loss:.3f} |")


def list_failures(samples: list[Sample], step_count: int) -> list[str]:
    failures = []
    if max(sample.orthogonality_error for sample in samples) >= 1e-6:
        failures.append("orthogonality_error reached 1e-6")
    for field in ["orthogonality_error", "resident_bytes", "disk_bytes"]:
        early = max(getattr(sample, field) for sample in samples if 2 * sample.step <= step_count)
        late = max(getattr(sample, field) for sample in samples if 2 * sample.step > step_count)
        if late > MAX_GROWTH * early:
            failures.append(f"{field} grew from {early:g} to {late:g}")
    return failures


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__,
                                     formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--output", type=pathlib.Path, required=True, help="a new directory")
    parser.add_argument("--steps", type=int, default=CONFIG["training"]["steps"])
    options = parser.parse_args()
    output_directory = options.output
    output_directory.mkdir(parents=True)
    write_data(output_directory)
    write_restarts(output_directory / "faults.toml", options.steps)
    arguments = [str(CONFIG_PATH), "--threads", "1", "--set", f"training.steps={options.steps}",
                 "--set", f"data.train=[{json.dumps(str(output_directory / 'train.bin'))}]",
                 "--set", f"data.validation=[{json.dumps(str(output_directory / 'val.bin'))}]"]

    cluster_directory, reference_directory = output_directory / "launch", output_directory / "train"
    samples = run_cluster([*arguments, "--no-pin", "--faults", f"{output_directory}/faults.toml"],
                          cluster_directory)
    print_windows(samples, cluster_directory)
    failures = list_failures(samples, options.steps)
    subprocess.run([BINARY, "verify", str(cluster_directory)], check=True)
    subprocess.run([BINARY, "train", *arguments, "--output", str(reference_directory)],
                   stdout=subprocess.DEVNULL, check=True)
    digests = {json.loads((directory / "summary.json").read_text())["digest"]
               for directory in (cluster_directory, reference_directory)}
    if len(digests) != 1:
        failures.append("the final digest differs from that of `farpipe train`")
    if failures:
        sys.exit("\n".join(failures))
    print(f"No drift in {len(samples)} samples; the final digest equals that of `farpipe train`.")


if __name__ == "__main__":
    main()
