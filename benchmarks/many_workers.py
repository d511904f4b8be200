#!/usr/bin/python3
"""Starts up to thousands of workers of a tiny model on this machine at once, through three faults.

Eight stages are spread over three sites, each in its own network namespace, so this needs root.
All workers name the same three --join addresses. A tenth of the workers is killed, as many empty
ones join, and the site of all leaders is cut off. Prints the commit gaps and each phase's cost per
worker, and fails unless every worker's commits equal those of `farpipe train`.

Example: benchmarks/many_workers.py --workers 1000 --output runs/many-workers
"""

import argparse
import contextlib
import json
import os
import pathlib
import random
import secrets
import statistics
import subprocess
import sys
import time
import tomllib
from typing import NamedTuple

from compare_builds import read_json_lines
from drift import write_data
from run_benchmark import BINARY
from site_namespaces import Site, create_sites, run_in_site

FENMARK_PATH = pathlib.Path(__file__).resolve().parents[1] / "configs" / "fenmark.toml"
LINKS = tomllib.loads(FENMARK_PATH.read_text())["cluster"]["links"]
STAGE_COUNT = 8
SITES = ["east", "central", "west"]
LEADER_SITE = min(SITES)
FIRST_PORT = 23000
STEPS_PER_PHASE = 3
# Each --join address would have a core of its own, so the other workers yield to them.
JOINER_NICENESS = 10


class Usage(NamedTuple):
    cpu_seconds: float
    event_loop_seconds: float
    descriptor_count: int
    resident_mib: float


class Worker:
    def __init__(self, index: int, sites: dict[str, Site], directory: pathlib.Path):
        self.name = f"w{index}"
        self.stage, replica = index % STAGE_COUNT, index // STAGE_COUNT
        self.site_name = SITES[(self.stage + replica) % len(SITES)]
        self.site = sites[self.site_name]
        self.address = f"{self.site.address}:{FIRST_PORT + index}"
        self.directory = directory / "workers" / self.name

    def spawn_process(self, join_addresses: list[str], options: list[str]) -> None:
        """The process waits until its standard input is closed."""
        self.directory.mkdir(parents=True)
        run_directory = self.directory.parents[1]
        niceness = 0 if self.address in join_addresses else JOINER_NICENESS
        command = ["sh", "-c", 'read line; exec "$@"', "sh", "nice", f"-n{niceness}", BINARY,
                   "worker", str(run_directory / "config.toml"), f"--name={self.name}",
                   f"--machine={self.name}", f"--stage={self.stage}", f"--site={self.site_name}",
                   f"--state-dir={self.directory / 'state'}", f"--listen={self.address}",
                   f"--secret-file={run_directory / 'secret'}", "--threads=1", "--monitor=off",
                   f"--join={','.join(join_addresses)}", *options]
        with open(self.directory / "output.log", "w") as log:
            self.process = subprocess.Popen(self.site.wrap_command(command), stdin=subprocess.PIPE,
                                            stdout=log, stderr=log)

    def read_commits(self) -> list[dict]:
        return read_json_lines(self.directory / "state" / "commits.jsonl")

    def measure_usage(self) -> Usage:
        if self.process.poll() is not None:
            sys.exit(f"{self.name} has exited; see {self.directory / 'output.log'}")
        root = pathlib.Path(f"/proc/{self.process.pid}")
        fields = (root / "stat").read_text().rsplit(")", 1)[1].split()
        return Usage((int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK"),
                     int((root / "schedstat").read_text().split()[0]) / 1e9,
                     len(os.listdir(root / "fd")),
                     int(fields[21]) * os.sysconf("SC_PAGESIZE") / 2**20)


class Cluster(contextlib.ExitStack):
    def __init__(self, arguments: argparse.Namespace, worker_options: list[str]):
        super().__init__()
        self.arguments = arguments
        self.worker_options = worker_options
        self.sites = self.enter_context(create_sites(SITES, LINKS))
        self.workers: list[Worker] = []  # With the killed ones.
        self.live_workers: list[Worker] = []
        self.usages: dict[str, Usage] = {}
        self.callback(self.kill_workers, self.workers)

    def start_workers(self, count: int) -> None:
        first_index = len(self.workers)
        joiners = [Worker(index, self.sites, self.arguments.output)
                   for index in range(first_index, first_index + count)]
        join_addresses = [worker.address for worker in (self.workers + joiners)[:len(SITES)]]
        for worker in joiners:
            worker.spawn_process(join_addresses, self.worker_options)
            self.workers.append(worker)
        self.live_workers += joiners
        for worker in joiners:
            assert worker.process.stdin is not None
            worker.process.stdin.close()

    def kill_workers(self, targets: list[Worker]) -> None:
        for worker in targets:
            worker.process.kill()
        for worker in targets:
            worker.process.wait()
        self.live_workers = [worker for worker in self.live_workers if worker not in targets]

    def isolate_site(self, name: str) -> None:
        """Drops all packets in both directions, without an error."""
        for index, link in enumerate(LINKS):
            for site in link["sites"] if name in link["sites"] else []:
                run_in_site(self.sites[site],
                            f"tc qdisc replace dev link{index} root pfifo limit 0")

    def wait_for_commits(self, phase: str, count: int, start_time: float | None = None) -> None:
        """Prints the gaps before the next `count` commits, and the costs since the last call."""
        observer = self.workers[SITES.index(max(SITES))]
        first_count = len(observer.read_commits())
        deadline = time.monotonic() + self.arguments.timeout_seconds
        while len(commits := observer.read_commits()) < first_count + count:
            if time.monotonic() > deadline:
                sys.exit(f"{phase}: {observer.name} has {len(commits)} commits after the timeout")
            time.sleep(0.1)
        times = [start_time, *(commit["time"] for commit in commits)][first_count:]
        gaps = ", ".join(f"{later - earlier:.1f}" for earlier, later in zip(times, times[1:]))
        previous = self.usages
        self.usages = {worker.name: worker.measure_usage() for worker in self.live_workers}
        rows = []
        for name, usage in self.usages.items():
            before = previous.get(name, Usage(0, 0, 0, 0))
            rows.append(usage._replace(
                cpu_seconds=(usage.cpu_seconds - before.cpu_seconds) / count,
                event_loop_seconds=(usage.event_loop_seconds - before.event_loop_seconds) / count))
        cells = [f"{statistics.median(column):.3g} / {max(column):.3g}" for column in zip(*rows)]
        print(f"| {phase} | {gaps} | {' | '.join(cells)} |", flush=True)


def write_config(path: pathlib.Path, microbatch_count: int) -> None:
    links = "".join("[[cluster.links]]\n" + "".join(f"{key} = {json.dumps(value)}\n"
                                                    for key, value in link.items())
                    for link in LINKS)
    path.write_text(f"""\
model.vocab_size = 256
model.hidden_size = 32
model.intermediate_size = 32
model.num_attention_heads = 2
model.layers_per_stage = {[1] * STAGE_COUNT}
data.train = ["train.bin"]
data.validation = ["val.bin"]
training.steps = 1000
training.microbatches = {microbatch_count}
training.sequence_length = 32
compression.quantizer = "scalar"
compression.rank = 16
compression.bits = 4
{links}""")


def run_phases(cluster: Cluster, worker_count: int) -> None:
    print("Per worker, median / maximum; CPU times are per commit.\n"
          "| phase | commit gaps, s | CPU, s | event loop, s | descriptors | resident MiB |\n"
          "| --- | --- | --- | --- | --- | --- |", flush=True)
    cluster.start_workers(worker_count)
    cluster.wait_for_commits("start", 1, time.time())
    cluster.wait_for_commits("warm-up", STEPS_PER_PHASE)
    cluster.wait_for_commits("no fault", STEPS_PER_PHASE)
    cluster.kill_workers(random.Random(1).sample(cluster.workers[len(SITES):], worker_count // 10))
    cluster.wait_for_commits("a tenth killed", STEPS_PER_PHASE)
    cluster.start_workers(worker_count // 10)
    cluster.wait_for_commits("a tenth added", 2 * STEPS_PER_PHASE)
    cluster.isolate_site(LEADER_SITE)
    cluster.wait_for_commits("a site cut off", STEPS_PER_PHASE)


def check_commits(workers: list[Worker], directory: pathlib.Path) -> None:
    digests = {worker.name: {commit["step"]: commit["digest"] for commit in worker.read_commits()}
               for worker in workers}
    last_step = max(max(steps, default=0) for steps in digests.values())
    trainer = subprocess.Popen([BINARY, "train", directory / "config.toml", "--output",
                                directory / "train"], stdout=subprocess.DEVNULL)
    while len(commits := read_json_lines(directory / "train" / "commits.jsonl")) < last_step:
        if trainer.poll() is not None:
            sys.exit(f"`farpipe train` has exited with status {trainer.returncode}")
        time.sleep(0.1)
    trainer.kill()
    trainer.wait()
    expected_digests = {commit["step"]: commit["digest"] for commit in commits}
    for name, steps in digests.items():
        if not steps:
            sys.exit(f"{name} has no commit")
        if not steps.items() <= expected_digests.items():
            sys.exit(f"the commits of {name} differ from those in {directory / 'train'}")
    print(f"the commits of all {len(workers)} workers, up to step {last_step}, equal those of "
          "`farpipe train`")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False,
                                     epilog="Other options, such as --set, go to `farpipe worker`.",
                                     formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--workers", type=int, default=300)
    parser.add_argument("--microbatches", type=int, help="default: two per worker")
    parser.add_argument("--timeout-seconds", type=float, default=300, help="of each phase")
    parser.add_argument("--output", type=pathlib.Path, required=True, help="a new directory")
    arguments, worker_options = parser.parse_known_args()
    directory = arguments.output
    directory.mkdir(parents=True)
    write_data(directory)
    write_config(directory / "config.toml", arguments.microbatches or 2 * arguments.workers)
    (directory / "secret").touch(0o600)
    (directory / "secret").write_text(secrets.token_hex(32))
    with Cluster(arguments, worker_options) as cluster:
        run_phases(cluster, arguments.workers)
    check_commits(cluster.workers, directory)


if __name__ == "__main__":
    main()
