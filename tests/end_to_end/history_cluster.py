"""The cluster of history_load.py: workers at fixed addresses, behind proxies that partition them.

All traffic stays on one random /24 block of the loopback network.
"""

import asyncio
import contextlib
import dataclasses
import hashlib
import itertools
import json
import os
import pathlib
import random
import re
import shutil
import signal
import subprocess
import threading

from launched_run import LaunchedRun, check_success, run_farpipe, write_toml
from run_layout import RECORD_NAMES, find_computing_run, list_run_directories

WORKER_PORT, MONITOR_PORT, PROXY_PORT = 25400, 25401, 25402
CHECKPOINT_PATTERN = re.compile(r"step0*(\d+)-stage(\d+)-([0-9a-f]+)\.checkpoint$")
GENERATE_ARGUMENTS = ["--prompt", "w1 w2", "--max-tokens", 24, "--temperature", 1.5, "--threads", 1]
BASE_SETTINGS = {
    "model.vocab_size": 288, "model.hidden_size": 32, "model.intermediate_size": 32,
    "model.num_attention_heads": 1, "data.train": ["corpus/train_*.bin"],
    "data.validation": ["corpus/val_*.bin"], "training.steps": 100000,
    "training.sequence_length": 32, "training.validation_microbatches": 1,
    "runtime.event_log_mib": 16}


def create_corpus(directory):
    """Unlike the token files of LaunchedRun, it has the tokenizer that `generate` needs."""
    generator = random.Random(1)
    with open(directory / "text.jsonl", "w") as file:
        for _ in range(1500):
            text = " ".join(f"w{int(generator.random() ** 3 * 500)}" for _ in range(60))
            print(json.dumps({"text": text}), file=file)
    check_success(run_farpipe("prepare", directory / "text.jsonl", "--vocab-size", 288,
                              "--threads", 1, "--output", directory / "corpus"))


def read_intact_commits(path):
    """Returns the undamaged lines of a commits.jsonl, or [] if it is missing."""
    rows = []
    with contextlib.suppress(OSError):
        for line in path.read_text(errors="replace").splitlines():
            with contextlib.suppress(ValueError):
                rows.append(json.loads(line))
    return [row for row in rows if isinstance(row, dict) and "step" in row]


def read_record(run_directory):
    """Returns the first copy that is valid JSON. An inverted byte is never valid in ASCII."""
    for name in RECORD_NAMES:
        with contextlib.suppress(OSError, ValueError):
            return json.loads((run_directory / name).read_text(encoding="ascii"))
    return None


def read_newest_runs(directory):
    """Returns the intact records of a forked history, or [] if the directory has no fork."""
    records = list(itertools.takewhile(bool, map(read_record, list_run_directories(directory))))
    return records if len(records) > 1 else []


def list_checkpoints_by_run(directory):
    """Returns [step, stage, digest] for each checkpoint, by the index of the computing run."""
    entries = {}
    for run_directory in list_run_directories(directory):
        with contextlib.suppress(OSError):
            matches = map(CHECKPOINT_PATTERN.match, os.listdir(run_directory / "checkpoints"))
            entries[int(run_directory.name.split("-")[0])] = sorted(
                [int(match[1]), int(match[2]), match[3]] for match in matches if match)
    return entries


def list_checkpoints(directory):
    """Returns those entries for the lineage of the current run."""
    entries_by_run, runs = list_checkpoints_by_run(directory), read_newest_runs(directory)
    return sorted(entry for index, entries in entries_by_run.items() for entry in entries
                  if index == find_computing_run(runs, max(len(runs) - 1, 0), entry[0]))


def describe_export(directory):
    commit = json.loads((directory / "config.json").read_text())["farpipe_commit"]
    hashes = {
        path.name: hashlib.sha256(path.read_bytes()).hexdigest()[:16]
        for path in directory.iterdir()}
    shutil.rmtree(directory)
    return {"step": commit["step"], "digest": commit["digest"], "hashes": hashes}


@dataclasses.dataclass
class Worker:
    name: str
    site: str
    stage: int | None
    host: str = ""
    directory: pathlib.Path = None
    process: subprocess.Popen = None
    is_paused: bool = False

    def get_address(self):
        return f"{self.host}:{WORKER_PORT}"

    def is_running(self):
        return self.process is not None and self.process.poll() is None


class Network:
    """One CONNECT proxy per worker. Data from A to B is held while (A, B) is in `blocked_pairs`."""

    def __init__(self, workers, site_delay, link_delay):
        self.workers_by_address = {worker.get_address(): worker for worker in workers}
        self.site_delay, self.link_delay = site_delay, link_delay
        self.blocked_pairs = set()
        self.tasks = set()
        self.loop = asyncio.new_event_loop()
        for worker in workers:
            self.loop.run_until_complete(asyncio.start_server(
                lambda reader, writer, source=worker: self.serve_tunnel(source, reader, writer),
                worker.host, PROXY_PORT))
        threading.Thread(target=self.loop.run_forever, daemon=True).start()

    def partition_workers(self, left_names, right_names, is_one_way=False):
        pairs = {(left, right) for left in left_names for right in right_names}
        self.blocked_pairs = pairs if is_one_way else pairs | {pair[::-1] for pair in pairs}

    def heal_partition(self):
        self.blocked_pairs = set()

    async def serve_tunnel(self, source, reader, writer):
        self.tasks.add(asyncio.current_task())
        remote_writer = None
        try:
            request = await reader.readuntil(b"\r\n\r\n")
            destination = self.workers_by_address[request.split()[1].decode()]
            pair = source.name, destination.name
            if {pair, pair[::-1]} & self.blocked_pairs:
                await asyncio.sleep(1)
                raise OSError("partitioned")
            remote_reader, remote_writer = await asyncio.open_connection(
                destination.host, WORKER_PORT)
            writer.write(b"HTTP/1.1 200 OK\r\n\r\n")
            await asyncio.gather(self.relay_stream(source, destination, reader, remote_writer),
                                 self.relay_stream(destination, source, remote_reader, writer))
        except (OSError, KeyError, asyncio.IncompleteReadError):
            if remote_writer is None:
                writer.write(b"HTTP/1.1 502 Bad Gateway\r\n\r\n")
        finally:
            for stream in filter(None, (writer, remote_writer)):
                stream.close()
            self.tasks.discard(asyncio.current_task())

    async def relay_stream(self, source, destination, reader, writer):
        while True:
            try:
                data = await reader.read(1 << 20)
            except OSError:
                data = b""
            is_local = source.site == destination.site
            await asyncio.sleep(self.site_delay if is_local else self.link_delay)
            while (source.name, destination.name) in self.blocked_pairs:
                await asyncio.sleep(0.05)
            if not data or writer.is_closing():
                return writer.close()
            writer.write(data)


class Cluster:
    """`layout` lists (name, site, stage or None). `delays` are Network's, in seconds."""

    def __init__(self, directory, layout, settings, delays):
        self.run = LaunchedRun(directory)
        create_corpus(directory)
        write_toml(self.run.config_path, {**BASE_SETTINGS, **settings})
        self.secret_file = directory / "secret"
        self.secret_file.touch(0o600)
        self.secret_file.write_text(os.urandom(24).hex())
        prefix = "127.{}.{}".format(*(random.SystemRandom().randrange(1, 255) for _ in range(2)))
        self.workers = {
            name: Worker(name, site, stage, f"{prefix}.{index + 1}", directory / "workers" / name)
            for index, (name, site, stage) in enumerate(layout)}
        self.network = Network(self.workers.values(), *delays)

    def start_worker(self, worker, *arguments):
        addresses = [other.get_address() for other in self.workers.values() if other is not worker]
        worker.process = self.run.start_process(
            ["worker", self.run.config_path, "--name", worker.name, "--site", worker.site,
             "--machine", worker.name, "--state-dir", worker.directory, "--threads", 1,
             "--secret-file", self.secret_file, "--listen", worker.get_address(),
             "--monitor", f"{worker.host}:{MONITOR_PORT}", "--proxy", f"{worker.host}:{PROXY_PORT}",
             "--join", ",".join(addresses),
             *([] if worker.stage is None else ["--stage", worker.stage]), *arguments],
            self.run.directory / f"{worker.name}.log")
        worker.is_paused = False

    def signal_worker(self, worker, signal_number):
        if worker.is_running():
            worker.process.send_signal(signal_number)

    def kill_worker(self, worker):
        self.signal_worker(worker, signal.SIGKILL)
        if worker.process:
            worker.process.wait()

    def get_status(self, worker):
        result = run_farpipe("status", worker.get_address(), "--secret-file", self.secret_file,
                             "--json")
        return json.loads(result.stdout) if result.returncode == 0 else None

    def get_logged_step(self, worker):
        commits = read_intact_commits(worker.directory / "commits.jsonl")
        return commits[-1]["step"] if commits else 0
