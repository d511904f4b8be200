"""A worker reads the bucket data of a fork once, and does not read the replaced data."""

import threading

from fork_helpers import format_overrides
from launched_run import ENDLESS_RUN, FIXED_STAGES, check_success, wait_until
from run_layout import list_run_directories
from test_s3_data import BLOCK_SIZE_BYTES, select_corpus, write_corpus
from worker_cluster import FixedAddressGroup

STAGES = {"a": 0, "b": 1}


def is_scan(request):
    """Only the first reading of a corpus asks for more than a block."""
    first, last = map(int, request.headers.get("range", "bytes=0-0")[6:].split("-"))
    return last - first >= BLOCK_SIZE_BYTES


def start_cluster(run, settings):
    group = FixedAddressGroup(run, {**ENDLESS_RUN, **FIXED_STAGES, **settings}, names=STAGES)
    group.start_workers(STAGES)
    group.wait_for_step("b", 2)
    return group


def test_the_switch_does_not_download_the_corpus_again(run, s3):
    write_corpus(run, s3, block_count=8)
    group = start_cluster(run, {})
    has_switched = []
    s3.select_fault = lambda request: has_switched.append(
        len(list_run_directories(group.get_directory("a"))) > 1) if is_scan(request) else None
    step = group.fork("b", select_corpus(s3.url))
    group.wait_for_step("b", step + 1, run_count=2)
    assert set(has_switched) == {False}


def test_a_new_worker_does_not_download_the_replaced_corpus(run, s3):
    write_corpus(run, s3, block_count=8)
    s3.put_object("new/train_0.bin", (run.directory / "train.bin").read_bytes())
    group = start_cluster(run, select_corpus(s3.url))
    step = group.fork("b", {"data.train": [f"{s3.url}/new/train_*.bin"]})
    group.wait_for_step("b", step + 1, run_count=2)
    s3.requests.clear()
    group.start("c", 0, join="a")
    group.wait_for_status("c", lambda status: status["forks"] and any(
        worker["name"] == "c" and worker["state_step"] for worker in status["workers"]),
        "c has the state of stage 0")
    assert not any(map(is_scan, s3.requests))


def test_a_fork_and_a_restart_do_not_need_the_replaced_bucket(run, s3):
    write_corpus(run, s3, block_count=2)
    group = start_cluster(run, select_corpus(s3.url))
    group.stop_workers("a")
    s3.requests.clear()
    step = group.fork_paused(STAGES, {"data.train": [str(run.directory / "train.bin")],
                                      "data.validation": [f"{run.directory}/corpus/val_0.bin"]})
    group.start_workers(STAGES)
    group.wait_for_step("b", step + 2, run_count=2)
    # A read-ahead from before the stop may be logged late, but each opening begins with a listing.
    assert not any("list-type" in request.query for request in s3.requests)


def test_the_check_of_an_interrupted_fork_blocks_no_client(run, s3, monkeypatch):
    monkeypatch.setenv("FARPIPE_S3_TIMEOUT_MS", "3600000")  # No timeout ends the check.
    write_corpus(run, s3, block_count=8)
    group = start_cluster(run, {})
    is_blocked, is_released = threading.Event(), threading.Event()

    def block_worker_scan(request):
        if is_scan(request):
            is_blocked.set()
            is_released.wait()

    s3.select_fault = block_worker_scan
    try:
        # This client has an invalid setting for the bucket, so only the worker reads it.
        client = run.start_process(
            ["fork", group.get_address("b"), *group.secret_option,
             *format_overrides(select_corpus(s3.url))], run.directory / "fork.log",
            environment={"FARPIPE_S3_TIMEOUT_MS": "invalid"})
        wait_until(is_blocked.is_set, "the worker reads the corpus", [client])
        client.kill()
        client.wait()
        check_success(group.query("export", "b", "--output", run.directory / "model"))
        step = group.fork("b", {"optimizer.learning_rate": 0.01})
        group.wait_for_step("b", step + 1, run_count=2)
    finally:
        is_released.set()
