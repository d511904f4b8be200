"""Clients without the secret cannot exhaust the memory or the descriptors of a process."""

import pathlib
import re
import resource
import socket

import pytest

from launched_run import ENDLESS_RUN, TIMEOUT_SECONDS, create_workers, wait_for_monitor


def connect_to_loopback(port):
    return socket.create_connection(("127.0.0.1", int(port)), timeout=TIMEOUT_SECONDS)


@pytest.mark.parametrize("prefix, block", [
    (b"", b"GET / HTTP/1.1\r\nHost: localhost\r\n\r\n" * 2048),
    (b"GET / HTTP/1.1\r\nHost: localhost\r\nTransfer-Encoding: chunked\r\n\r\n", b"0" * 65536),
], ids=["pipelined_requests", "endless_chunk_size"])
def test_status_port_closes_a_connection_with_too_much_unparsed_input(run, prefix, block):
    run.configure(create_workers([1, 1, 1]), ENDLESS_RUN)
    launcher = run.start_launch()
    port = wait_for_monitor(run.log_path).split(":")[1]
    max_size_bytes = 48 << 20  # Above the kernel's socket buffers.
    with connect_to_loopback(port) as client, pytest.raises(ConnectionError):
        client.sendall(prefix)
        for _ in range(max_size_bytes // len(block)):
            client.sendall(block)
    with connect_to_loopback(port) as client:
        client.sendall(b"GET / HTTP/1.1\r\nHost: localhost\r\n\r\n")
        assert client.recv(12) == b"HTTP/1.1 200"
    assert launcher.poll() is None


def test_idle_connections_to_a_proxy_port_do_not_end_launch(run):
    descriptor_limit = 256
    run.configure(create_workers([1, 1, 1]), ENDLESS_RUN)
    launcher = run.start_process(
        ["launch", run.config_path, "--output", run.output_directory, "--no-pin"], run.log_path,
        preexec_fn=lambda: resource.setrlimit(resource.RLIMIT_NOFILE, (descriptor_limit,) * 2))
    run.wait_for_step(2, launcher)
    command_line = pathlib.Path(f"/proc/{run.read_pid('s0a')}/cmdline").read_text()
    port = re.search(r"--proxy[\0=]127\.0\.0\.1:(\d+)", command_line)[1]
    clients = [connect_to_loopback(port) for _ in range(descriptor_limit + 50)]
    assert clients[0].recv(1) == b""
    run.end_pause("s0a")  # Its next process needs new connections through that port.
    run.wait_for_step(len(run.read_commits()) + 10, launcher)
    for client in clients:
        client.close()


def test_proxy_closes_a_tunnel_request_without_its_token(run):
    run.configure(create_workers([1, 1, 1]), ENDLESS_RUN)
    run.wait_for_step(1, run.start_launch())
    command_line = pathlib.Path(f"/proc/{run.read_pid('s0a')}/cmdline").read_text()
    port = re.search(r"--proxy[\0=]127\.0\.0\.1:(\d+)", command_line)[1]
    address = (run.get_worker_directory("s1a") / "address").read_text().strip()
    with connect_to_loopback(port) as client, client.makefile("rb") as response:
        client.sendall(f"CONNECT {address} HTTP/1.1\r\n\r\n".encode())
        assert response.readline().startswith(b"HTTP/1.1 407")
        assert response.read() == b"\r\n"
