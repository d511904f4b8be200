"""Workers in containers that have their own boot ID, as those of systemd-nspawn do."""

import json
import socket
import subprocess
import uuid

import pytest
from fork_helpers import WorkerGroup
from launched_run import BINARY, ENDLESS_RUN, TIMEOUT_SECONDS, check_success

UNSHARE = ["unshare", "--map-root-user", "--mount"]
HIDE_BOOT_ID = 'mount --bind "$0" /proc/sys/kernel/random/boot_id'
SHOW_HOST_PROC = "mount -t tmpfs none /run && mkdir -p /run/host/proc && mount --rbind /proc " \
                 "/run/host/proc"


@pytest.fixture
def start_container(run):
    if subprocess.run([*UNSHARE, "true"], capture_output=True).returncode != 0:
        pytest.skip("needs user namespaces")
    group = WorkerGroup(run, {**ENDLESS_RUN, "model.layers_per_stage": [1]})

    def start_worker(*mount_commands):
        boot_id_path = run.directory / "boot_id"
        boot_id_path.write_text(f"{uuid.uuid4()}\n")
        with open(run.directory / "a.log", "w") as log:
            group.processes["a"] = subprocess.Popen(list(map(str, [
                *UNSHARE, "sh", "-c", " && ".join([*mount_commands, 'exec "$@"']), boot_id_path,
                BINARY, "worker", run.config_path, "--name", "a", "--site", "east", "--stage", 0,
                "--state-dir", group.get_directory("a"), "--listen", "127.0.0.1:0", "--threads", 1,
                "--monitor", "off", *group.secret_option])), stdout=log, stderr=log)
        group.wait_for_step("a", 1)
        return group

    yield start_worker
    group.kill(*group.processes)


def read_phase(group):
    return json.loads(check_success(group.query("status", "a", "--json")).stdout)["phase"]


def test_lock_shows_that_the_worker_of_a_directory_runs(run, start_container):
    group = start_container(HIDE_BOOT_ID)
    assert read_phase(group) == "training"
    assert "the same --machine" in (run.directory / "a.log").read_text()

    # The address of another network namespace is not reachable from here.
    address_path = group.get_directory("a") / "address"
    address = address_path.read_text()
    with socket.socket() as unused_socket:
        unused_socket.bind(("127.0.0.1", 0))
        address_path.write_text(f"127.0.0.1:{unused_socket.getsockname()[1]}\n")
        assert read_phase(group) == "unresponsive"
    address_path.write_text(address)

    check_success(group.query("stop", "a"))
    assert group.processes["a"].wait(TIMEOUT_SECONDS) == 3
    assert read_phase(group) == "not_running"


def test_container_takes_the_boot_id_of_its_host_if_it_is_provided(run, start_container):
    start_container(SHOW_HOST_PROC, HIDE_BOOT_ID)
    assert "--machine" not in (run.directory / "a.log").read_text()
