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

RATIO is a number, or 32@2,5 for 32x at boundaries 2 and 5 and no compression at the others.
FARPIPE_BINARY selects another build.
"""

import argparse
import contextlib
import json
import os
import secrets
import signal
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
STEP_TIMEOUT_SECONDS = 240
FIRST_PORT = 7000
FARPIPE_WARMUP_STEPS = 3  # The scheduler learns the workers' speeds in these.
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


# The functions below return a system's commands. They write `directory`/run/commits.jsonl.

def list_pytorch_commands(job: Job, directory: Path, step_count: int, placement: str,
                          schedule: str) -> list[Command]:
    stage_count = len(job.config["model"]["layers_per_stage"])
    pipelines = PLACEMENTS[placement](job.workers, stage_count)
    (directory / "run").mkdir()
    plan_path = directory / "plan.json"
    plan_path.write_text(json.dumps(job.config | {
        "train_pattern": str(job.config_path.parent / job.config["data"]["train"][0]),
        "shares": share_microbatches(pipelines, job.config["training"]["microbatches"]),
        "schedule": schedule,
        "step_count": step_count,
        "commits_path": str(directory / "run/commits.jsonl"),
        "rendezvous": (directory / "rendezvous").as_uri(),
    }))
    program = ["env", *PYTORCH_ENVIRONMENT, sys.executable,
               str(BENCHMARK_DIRECTORY / "pytorch_worker.py"), str(plan_path)]
    return [job.wrap_command(worker, [*program, str(rank)])
            for rank, worker in enumerate(sum(pipelines, []))]


def list_overrides(ratio: str) -> Command:
    value, _, boundaries = ratio.partition("@")
    if not boundaries:
        return [f"--set=compression.ratio={value}"] if value else []
    return ["--set=compression.ratio=1", *(f"--set=compression.boundary.{boundary}.ratio={value}"
                                           for boundary in boundaries.split(","))]


def list_worker_commands(job: Job, directory: Path, ratio: str = "") -> list[Command]:
    secret_path = directory / "secret"
    secret_path.touch(0o600)
    secret_path.write_text(secrets.token_hex())
    addresses = [f"{job.sites[worker.site].address}:{FIRST_PORT + index}"
                 for index, worker in enumerate(job.workers)]
    (directory / "run").symlink_to(job.workers[0].name)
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


def read_commits(directory: Path) -> list[dict[str, Any]]:
    path = directory / "run/commits.jsonl"
    complete_lines = path.read_text().split("\n")[:-1] if path.exists() else []
    return [json.loads(line) for line in complete_lines]


def run_steps(commands: list[Command], directory: Path, step_count: int) -> list[dict[str, Any]]:
    """Runs `commands` until `step_count` steps are committed, and returns those commits."""
    log_path = directory / "output.log"
    processes: list["subprocess.Popen[bytes]"] = []
    with contextlib.ExitStack() as cleanup:
        log = cleanup.enter_context(log_path.open("ab"))
        cleanup.callback(stop_processes, processes)
        processes.extend(subprocess.Popen(command, stdout=log, stderr=log) for command in commands)
        start_time = time.time()
        while len(commits := read_commits(directory)) < step_count:
            idle_seconds = time.time() - (commits[-1]["time"] if commits else start_time)
            if idle_seconds > STEP_TIMEOUT_SECONDS or any(process.poll() for process in processes):
                sys.exit(f"step {len(commits) + 1} failed or timed out:\n"
                         f"{log_path.read_text()[-4000:]}")
            time.sleep(0.5)
    return commits[:step_count]


def run_system(job: Job, system: str, arguments: argparse.Namespace) -> list[dict[str, Any]]:
    """Returns the commits from the last warm-up step onward."""
    name, *options = system.split(":")
    with tempfile.TemporaryDirectory() as directory_name:
        directory = Path(directory_name)
        if name == "pytorch":  # It allocates its buffers in step 1.
            step_count = 1 + arguments.pytorch_steps
            commands = list_pytorch_commands(job, directory, step_count, *options)
            return run_steps(commands, directory, step_count)
        list_commands = {"farpipe": list_worker_commands, "launch": list_launch_commands}[name]
        commits = run_steps(list_commands(job, directory, *options), directory,
                            FARPIPE_WARMUP_STEPS + arguments.steps)
        return commits[FARPIPE_WARMUP_STEPS - 1:]


def measure_config(config_path: Path, arguments: argparse.Namespace) -> None:
    config = tomllib.loads(config_path.read_text())
    cluster, training = config["cluster"], config["training"]
    workers = [Worker(**entry) for entry in cluster["workers"]]
    tokens_per_step = (training["microbatches"] * training["microbatch_size"]
                       * training["sequence_length"])
    with create_sites(sorted({worker.site for worker in workers}), cluster["links"]) as sites:
        job = Job(config_path.resolve(), config, workers, sites)
        for system in arguments.systems:
            commits = run_system(job, system, arguments)
            seconds = [end["time"] - start["time"] for start, end in zip(commits, commits[1:])]
            print(f"{config_path.stem} {system}: {tokens_per_step / statistics.mean(seconds):.0f} "
                  f"tokens/s, steps {min(seconds):.2f} to {max(seconds):.2f} s, "
                  f"loss {commits[-1]['loss']:.2f} at step {commits[-1]['step']}", flush=True)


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
    signal.signal(signal.SIGTERM, signal.default_int_handler)  # Deletes the namespaces on exit.
    for config_path in arguments.configs:
        measure_config(config_path, arguments)


if __name__ == "__main__":
    main()
