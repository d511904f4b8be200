#!/usr/bin/env python3
"""Compares a link-bound run with one plain TCP connection on the same link.

Run it on two machines at once, with --stage 0 on one and --stage 1 on the other. Both the TCP
connection and the run send in both directions. Each side prints JSON lines with payload rates.
Several builds run alternately.
"""

import argparse
import json
import random
import socket
import subprocess
import tempfile
import threading
import time
from contextlib import suppress
from pathlib import Path

VOCAB_SIZE = 64
HIDDEN_SIZE = 256
SEQUENCE_LENGTH = 512
MESSAGE_BYTES = 2 * HIDDEN_SIZE * SEQUENCE_LENGTH
STEP_COUNT = 3
TCP_CONGESTION = 13  # From netinet/tcp.h; mypy's stubs lack it.


def open_connection(arguments: argparse.Namespace) -> socket.socket:
    if arguments.stage == 0:
        with socket.create_server(("", arguments.port)) as server:
            server.settimeout(60)
            return server.accept()[0]
    for _ in range(600):
        with suppress(ConnectionRefusedError):
            return socket.create_connection((arguments.hosts[0], arguments.port))
        time.sleep(0.1)
    raise TimeoutError(f"{arguments.hosts[0]} refused connections for 60 s")


def measure_tcp_mbit_per_second(arguments: argparse.Namespace) -> float:
    """Returns the rate that this side receives."""
    with open_connection(arguments) as connection:
        connection.settimeout(None)
        connection.setsockopt(socket.IPPROTO_TCP, TCP_CONGESTION, b"bbr")
        end_time = time.monotonic() + arguments.seconds

        def send_bytes() -> None:
            while time.monotonic() < end_time:
                connection.sendall(bytes(1 << 16))
            connection.shutdown(socket.SHUT_WR)

        sender = threading.Thread(target=send_bytes)
        sender.start()
        received_bytes = 0
        while block := connection.recv(1 << 20):
            received_bytes += len(block) if time.monotonic() < end_time else 0
        sender.join()
    return received_bytes * 8e-6 / arguments.seconds


def write_inputs(directory: Path, microbatch_count: int) -> None:
    generator = random.Random(1)
    tokens = (generator.randrange(VOCAB_SIZE).to_bytes(2, "little") for _ in range(1 << 16))
    (directory / "train.bin").write_bytes(b"".join(tokens))
    (directory / "secret").touch(0o600)
    (directory / "secret").write_text("the secret of the link benchmark")
    (directory / "run.toml").write_text(f"""
        model.vocab_size = {VOCAB_SIZE}
        model.hidden_size = {HIDDEN_SIZE}
        model.layers_per_stage = [0, 0]
        data.train = "train.bin"
        compression.ratio = 1
        optimizer.name = "adamw"
        [training]
        steps = {STEP_COUNT}
        microbatches = {microbatch_count}
        sequence_length = {SEQUENCE_LENGTH}
        """)


def measure_run(arguments: argparse.Namespace, farpipe: str, directory: Path) -> dict[str, object]:
    microbatch_count = round(arguments.mbit * arguments.seconds / 8e-6 / MESSAGE_BYTES)
    write_inputs(directory, microbatch_count)
    # From 0.3.0 on, a stage whose workers share a machine also copies its state across the link.
    has_machine_option = b"--machine" in subprocess.check_output([farpipe, "worker", "--help"])
    with open_connection(arguments):  # Both sides start together.
        start_time = time.time()
    workers = []
    for replica in range(arguments.replicas):
        name = f"s{arguments.stage}-{replica}"
        port = arguments.port + 1 + replica
        options = [f"--trace={directory / name}.json"] if arguments.output else []
        options += [f"--machine={name}"] if has_machine_option else []
        workers.append(subprocess.Popen(
            [farpipe, "worker", directory / "run.toml", "--name", name, "--threads", "1",
             "--stage", str(arguments.stage), "--site", f"site{arguments.stage}",
             "--state-dir", directory / name, "--secret-file", directory / "secret",
             "--listen", f"0.0.0.0:{port}",
             "--advertise", f"{arguments.hosts[arguments.stage]}:{port}",
             "--join", ",".join(f"{host}:{arguments.port + 1}" for host in arguments.hosts),
             *options],
            stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True))
    output = "".join(worker.communicate()[0] for worker in workers)
    if any(worker.returncode != 0 for worker in workers):
        raise RuntimeError(f"a worker failed:\n{output}")
    lines = (directory / f"s{arguments.stage}-0/commits.jsonl").read_text().splitlines()
    times = [start_time] + [json.loads(line)["time"] for line in lines]
    step_mbit = microbatch_count * MESSAGE_BYTES * 8e-6
    return {"step_mbit_per_second": [round(step_mbit / (end - start), 2)
                                     for start, end in zip(times, times[1:])],
            "session_timeouts": output.count("no input")}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--stage", type=int, choices=[0, 1], required=True)
    parser.add_argument("--hosts", nargs=2, required=True, help="of stage 0 and of stage 1")
    parser.add_argument("--mbit", type=float, required=True, help="the link's rate; sizes a step")
    parser.add_argument("--seconds", type=float, default=20, help="of a step at that rate")
    parser.add_argument("--replicas", type=int, default=2, help="workers on each machine")
    parser.add_argument("--port", type=int, default=7400, help="the first of 1 + replicas ports")
    parser.add_argument("--farpipe", nargs="+",
                        default=[str(Path(__file__).parent.parent / "build/farpipe")])
    parser.add_argument("--repeats", type=int, default=1, help="runs of each build")
    parser.add_argument("--output", type=Path, help="keeps the state directories and traces")
    arguments = parser.parse_args()
    tcp_rate = round(measure_tcp_mbit_per_second(arguments), 2)
    print(json.dumps({"tcp_mbit_per_second": tcp_rate}), flush=True)
    with tempfile.TemporaryDirectory() as temporary_directory:
        for index, farpipe in enumerate(arguments.farpipe * arguments.repeats):
            directory = Path(arguments.output or temporary_directory) / str(index)
            directory.mkdir(parents=True)
            result = measure_run(arguments, farpipe, directory)
            print(json.dumps({"farpipe": farpipe, **result}), flush=True)


if __name__ == "__main__":
    main()
