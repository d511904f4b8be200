#!/usr/bin/python3
"""Usage: run_with_s3_server.py WEED_PATH COMMAND...

Runs COMMAND beside SeaweedFS's S3 server, which listens on loopback and sends no telemetry. Tests
find it through FARPIPE_TEST_S3_ENDPOINT, and tests/end_to_end/s3_requests.py has its credentials.
"""

import contextlib
import json
import os
import pathlib
import signal
import socket
import subprocess
import sys
import tempfile
import time

sys.path.append(str(pathlib.Path(__file__).resolve().parents[1] / "tests/end_to_end"))
from s3_requests import ACCESS_KEY_ID, BUCKET, SECRET_ACCESS_KEY, send_request  # noqa: E402

START_TIMEOUT_SECONDS = 180


def reserve_ports(stack: contextlib.ExitStack) -> dict[str, int]:
    """Returns a port for each option of `weed server` that names one.

    Until `stack` closes, the kernel assigns these ports to no other socket. The server can still
    bind them, because it sets SO_REUSEADDR too, and the reserving sockets do not listen.
    """
    ports = {}
    for server in ("master", "volume", "filer", "s3"):
        for option in (f"{server}.port", f"{server}.port.grpc"):
            reserved_socket = stack.enter_context(socket.socket())
            reserved_socket.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
            reserved_socket.bind(("127.0.0.1", 0))
            ports[option] = reserved_socket.getsockname()[1]
    return ports


def start_server(weed_path: str, directory: pathlib.Path,
                 ports: dict[str, int]) -> subprocess.Popen[bytes]:
    identity = {"name": "test", "actions": ["Admin", "Read", "Write", "List"],
                "credentials": [{"accessKey": ACCESS_KEY_ID, "secretKey": SECRET_ACCESS_KEY}]}
    (directory / "s3.json").write_text(json.dumps({"identities": [identity]}))
    with open(directory / "log", "w") as log:
        return subprocess.Popen(
            [os.path.abspath(weed_path), f"-logdir={directory}", "server", f"-dir={directory}",
             "-ip=127.0.0.1", "-ip.bind=127.0.0.1", "-master.telemetry=false", "-master.peers=none",
             "-master.volumeSizeLimitMB=1024", "-volume.max=64", "-volume.minFreeSpace=100MiB",
             f"-filer.localSocket={directory}/filer.sock", f"-s3.localSocket={directory}/s3.sock",
             "-s3", "-s3.port.iceberg=0", f"-s3.config={directory}/s3.json",
             *(f"-{option}={port}" for option, port in ports.items())],
            cwd=directory, env={"AWS_EC2_METADATA_DISABLED": "true", "GOMAXPROCS": "4"},
            stdout=log, stderr=log)


def is_writable(endpoint: str) -> bool:
    try:
        send_request(endpoint, "PUT", f"/{BUCKET}")
        return send_request(endpoint, "PUT", f"/{BUCKET}/ready", body=b"x" * 4096)[0] == 200
    except OSError:
        return False


def main() -> int:
    if len(sys.argv) < 3:
        sys.exit(__doc__)
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))  # Ends the server too.
    with tempfile.TemporaryDirectory() as name, contextlib.ExitStack() as stack:
        ports = reserve_ports(stack)
        endpoint = f"http://127.0.0.1:{ports['s3.port']}"
        server = start_server(sys.argv[1], pathlib.Path(name), ports)
        try:
            deadline = time.monotonic() + START_TIMEOUT_SECONDS
            while not is_writable(endpoint):
                if server.poll() is not None or time.monotonic() > deadline:
                    log = pathlib.Path(name, "log").read_text()
                    sys.exit(f"SeaweedFS did not start:\n{log[-4000:]}")
                time.sleep(0.2)
            exit_status = subprocess.call(sys.argv[2:],
                                          env={**os.environ, "FARPIPE_TEST_S3_ENDPOINT": endpoint})
        finally:
            server.kill()
            server.wait()
    return exit_status


if __name__ == "__main__":
    sys.exit(main())
