#!/usr/bin/python3
"""Measures the CPU time and the memory that checkpoint.archive costs `train`.

Usage: measure_archive.py FARPIPE LOCATION OUTPUT_DIRECTORY CONFIG [--set ...]

Runs CONFIG with and without the archive at LOCATION, which must be empty. Prints the CPU time of
the archive's thread until the final step and in all, and each run's peak resident memory.
"""

import json
import os
import pathlib
import subprocess
import sys
import time


def read_archive_cpu_seconds(pid: int) -> float:
    for path in pathlib.Path(f"/proc/{pid}/task").glob("*/stat"):
        name, _, fields = path.read_text().partition("(")[2].rpartition(") ")
        if name == "archive":
            return sum(map(int, fields.split()[11:13])) / os.sysconf("SC_CLK_TCK")
    return 0


def measure_run(command: list[str], output_directory: pathlib.Path) -> dict[str, float]:
    process = subprocess.Popen([*command, "--output", output_directory], stdout=subprocess.DEVNULL)
    start_time = time.monotonic()
    result = {"archive_cpu_seconds": 0.0}
    while (status := os.wait4(process.pid, os.WNOHANG))[0] == 0:
        try:
            cpu_seconds = read_archive_cpu_seconds(process.pid)
        except OSError:
            continue  # A thread has ended.
        result["archive_cpu_seconds"] = max(result["archive_cpu_seconds"], cpu_seconds)
        if not (output_directory / "summary.json").exists():
            result["training_archive_cpu_seconds"] = result["archive_cpu_seconds"]
            result["training_seconds"] = time.monotonic() - start_time
        time.sleep(0.05)
    if status[1] != 0:
        sys.exit(f"train ended with wait status {status[1]}")
    return {**result, "cpu_seconds": status[2].ru_utime + status[2].ru_stime,
            "max_resident_mib": status[2].ru_maxrss / 1024}


def main() -> None:
    program, location, output_directory, *arguments = sys.argv[1:]
    for name, archive in [("archive", location), ("plain", "")]:
        command = [program, "train", *arguments, f"--set=checkpoint.archive={json.dumps(archive)}"]
        print(name, json.dumps(measure_run(command, pathlib.Path(output_directory) / name)),
              flush=True)


if __name__ == "__main__":
    main()
