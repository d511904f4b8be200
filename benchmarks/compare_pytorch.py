"""Measures the goodput of farpipe and of PyTorch on the workers and links of each CONFIG.

Every process is pinned to one core and slowed by `farpipe throttle`, in one network namespace per
site. The namespaces limit each link's rate, but add no latency. Run it as root on an idle machine
with a core per worker, after `make` and scripts/build_corpus.py:

    make peer  # creates a conda-forge environment with micromamba
    sudo build-peer/bin/python benchmarks/compare_pytorch.py configs/fenmark.toml

A system is one of:

    farpipe[:RATIO]             `farpipe worker` processes in the namespaces
    launch[:RATIO]              `farpipe launch`, whose own link emulation includes the latency
    pytorch:PLACEMENT:SCHEDULE  PLACEMENT is configured, by-speed, fastest-only or one-site;
                                SCHEDULE is gpipe, 1f1b or overlapped-DEPTH
"""

import argparse
import contextlib
import json
import os
import re
import secrets
import selectors
import statistics
import subprocess
import sys
import tempfile
import time
import tomllib
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from peer_placement import PLACEMENTS, Worker, share_microbatches
from site_namespaces import SITE_DEVICE, Site, create_sites

BENCHMARK_DIRECTORY = Path(__file__).resolve().parent
FARPIPE = os.environ.get("FARPIPE_BINARY", str(BENCHMARK_DIRECTORY.parent / "build/farpipe"))
STEP_TIMEOUT_SECONDS = 600
FIRST_PORT = 7000
PYTORCH_ENVIRONMENT = [
    f"GLOO_SOCKET_IFNAME={SITE_DEVICE}",
    "OMP_NUM_THREADS=1",
    # glibc otherwise returns each large tensor to the kernel, and faults its pages in again.
    "MALLOC_MMAP_MAX_=0",
    f"MALLOC_TRIM_THRESHOLD_={1 << 36}",
]

Command = list[str]


@dataclass
class Job:
    config_path: Path
    config: dict[str, Any]
    workers: list[Worker]
    sites: dict[str, Site]

    def wrap_command(self, worker: Worker, command: Command) -> Command:
        throttle = [FARPIPE, "throttle", f"--speed={worker.speed}", "--"]
        return self.sites[worker.site].wrap_command(throttle + command)


# The functions below return a system's commands. The first of them prints the progress lines.

def list_pytorch_commands(job: Job, directory: Path, step_count: int, placement: str,
                          schedule: str) -> list[Command]:
    stage_count = len(job.config["model"]["layers_per_stage"])
    pipelines = PLACEMENTS[placement](job.workers, stage_count)
    plan_path = directory / "plan.json"
    plan_path.write_text(json.dumps(job.config | {
        "train_pattern": str(job.config_path.parent / job.config["data"]["train"][0]),
        "shares": share_microbatches(pipelines, job.config["training"]["microbatches"]),
        "schedule": schedule,
        "step_count": step_count,
        "rendezvous": (directory / "rendezvous").as_uri(),
    }))
    program = ["env", *PYTORCH_ENVIRONMENT, sys.executable,
               str(BENCHMARK_DIRECTORY / "pytorch_worker.py"), str(plan_path)]
    commands = [job.wrap_command(worker, [*program, str(rank)])
                for rank, worker in enumerate(sum(pipelines, []))]
    return [commands.pop(stage_count - 1), *commands]


def list_overrides(ratio: str) -> Command:
    return [f"--set=compression.ratio={ratio}"] if ratio else []


def list_worker_commands(job: Job, directory: Path, ratio: str = "") -> list[Command]:
    secret_path = directory / "secret"
    secret_path.touch(0o600)
    secret_path.write_text(secrets.token_hex())
    addresses = [f"{job.sites[worker.site].address}:{FIRST_PORT + index}"
                 for index, worker in enumerate(job.workers)]
    return [job.wrap_command(worker, [
        FARPIPE, "worker", str(job.config_path), *list_overrides(ratio), f"--name={worker.name}",
        f"--stage={worker.stage}", f"--site={worker.site}", f"--listen={address}", "--threads=1",
        f"--state-dir={directory / worker.name}", f"--join={','.join(addresses[:3])}",
        f"--secret-file={secret_path}"]) for worker, address in zip(job.workers, addresses)]


def list_launch_commands(job: Job, directory: Path, ratio: str = "") -> list[Command]:
    return [[FARPIPE, "launch", str(job.config_path), *list_overrides(ratio),
             f"--output={directory / 'run'}"]]


def stop_processes(processes: list["subprocess.Popen[bytes]"]) -> None:
    for process in processes:
        process.terminate()
    for process in processes:
        process.wait()


def time_steps(commands: list[Command], step_count: int, log_path: Path) -> list[float]:
    """Runs `commands` until step `step_count` is reported; returns the time of each report."""
    with contextlib.ExitStack() as cleanup:
        log = cleanup.enter_context(log_path.open("ab"))
        processes: list["subprocess.Popen[bytes]"] = []
        cleanup.callback(stop_processes, processes)
        for command in commands:
            output = subprocess.DEVNULL if processes else subprocess.PIPE
            processes.append(subprocess.Popen(command, stdout=output, stderr=log, bufsize=0))
        progress = processes[0].stdout
        assert progress is not None
        selector = cleanup.enter_context(selectors.DefaultSelector())
        selector.register(progress, selectors.EVENT_READ)
        times = [time.monotonic()]
        while len(times) <= step_count:
            if selector.select(timeout=1) and (line := progress.readline().decode()):
                if re.match(rf"step {len(times)}/", line):
                    times.append(time.monotonic())
                    print(f"  {times[-1] - times[-2]:6.2f} s  {line}", end="", file=sys.stderr)
            elif (any(process.poll() for process in processes)
                  or time.monotonic() - times[-1] > STEP_TIMEOUT_SECONDS):
                sys.exit(f"step {len(times)} failed or timed out:\n{log_path.read_text()[-4000:]}")
    return times[1:]


def measure_step_seconds(job: Job, system: str, arguments: argparse.Namespace) -> list[float]:
    """Returns the duration of each step after the warm-up."""
    name, *options = system.split(":")
    # PyTorch allocates its buffers in step 1; farpipe also takes steps to learn the speeds.
    warmup_count = 1 if name == "pytorch" else 3
    step_count = warmup_count + (arguments.pytorch_steps if name == "pytorch" else arguments.steps)
    with tempfile.TemporaryDirectory() as directory_name:
        directory = Path(directory_name)
        if name == "pytorch":
            commands = list_pytorch_commands(job, directory, step_count, *options)
        else:
            list_commands = {"farpipe": list_worker_commands, "launch": list_launch_commands}[name]
            commands = list_commands(job, directory, *options)
        times = time_steps(commands, step_count, directory / "stderr.log")[warmup_count - 1:]
    return [end - start for start, end in zip(times, times[1:])]


def measure_config(config_path: Path, arguments: argparse.Namespace) -> None:
    config = tomllib.loads(config_path.read_text())
    cluster, training = config["cluster"], config["training"]
    workers = [Worker(**entry) for entry in cluster["workers"]]
    tokens_per_step = (training["microbatches"] * training["microbatch_size"]
                       * training["sequence_length"])
    with create_sites(sorted({worker.site for worker in workers}), cluster["links"]) as sites:
        job = Job(config_path.resolve(), config, workers, sites)
        for system in arguments.systems:
            seconds = measure_step_seconds(job, system, arguments)
            print(f"{config_path.stem} {system}: {tokens_per_step / statistics.mean(seconds):.0f} "
                  f"tokens/s, steps {min(seconds):.2f} to {max(seconds):.2f} s", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__,
                                     formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("configs", metavar="CONFIG", type=Path, nargs="+")
    parser.add_argument("--systems", metavar="SYSTEM", nargs="+",
                        default=["farpipe", "pytorch:by-speed:overlapped-2"],
                        help="default: %(default)s")
    parser.add_argument("--steps", type=int, default=10, help="timed farpipe steps; default: 10")
    parser.add_argument("--pytorch-steps", type=int, default=2, help="timed steps; default: 2")
    arguments = parser.parse_args()
    for config_path in arguments.configs:
        measure_config(config_path, arguments)


if __name__ == "__main__":
    main()
