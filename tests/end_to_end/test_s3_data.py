"""Token files and initial weights in a bucket give the run of the same local files."""

import itertools
import json
import os
import random
import struct

import numpy
import pytest

from fork_helpers import evaluate, fork_directory, read_commits, train, train_commits
from launched_run import (ENDLESS_RUN, VOCAB_SIZE, check_success, create_workers, generate_tokens,
                          read_json_lines, read_tree, run_farpipe, wait_until, write_shard)
from s3_requests import ACCESS_KEY_ID, SECRET_ACCESS_KEY
from trained_run import TEXT_PATH
from worker_cluster import FixedAddressGroup

SHORT_RUN = {"training.steps": 8, "model.layers_per_stage": [1, 1]}
BLOCK_SIZE_BYTES = 2 << 16


def write_corpus(run, s3, block_count):
    """Writes two training files and one for validation to the directory and the key `corpus`."""
    directory = run.directory / "corpus"
    directory.mkdir()
    size_bytes = block_count * BLOCK_SIZE_BYTES // 2
    for index in range(2):
        tokens = numpy.random.default_rng(index).integers(VOCAB_SIZE, size=size_bytes // 2 + 77)
        write_shard(directory / f"train_{index}.bin", tokens.tolist())
    write_shard(directory / "val_0.bin", generate_tokens(2000, seed=2))
    s3.upload_directory(directory, "corpus")
    return 2 * size_bytes


def select_corpus(root):
    return {"data.train": [f"{root}/corpus/train_*.bin"],
            "data.validation": [f"{root}/corpus/val_*.bin"]}


def count_read_bytes(requests):
    return sum(request.response_size_bytes for request in requests if "train_" in request.key)


def list_cache_sizes(process):
    directory = f"/proc/{process.pid}/fd"
    sizes = []
    for name in os.listdir(directory):
        try:
            if "farpipe-cache" in os.readlink(f"{directory}/{name}"):
                sizes.append(os.stat(f"{directory}/{name}").st_size)
        except FileNotFoundError:
            continue
    return sizes


def start_trainer(run, name="remote"):
    return run.start_process(
        ["train", run.config_path, "--output", run.directory / name, "--threads", 1],
        run.directory / f"{name}.log")


def wait_for_commits(run, process, count, name="remote"):
    wait_until(lambda: len(read_json_lines(run.directory / name / "commits.jsonl")) >= count,
               f"step {count} is committed", [process])


def check_local_digests(run, commits, settings):
    run.configure([], {**settings, **select_corpus(run.directory)})
    assert commits and commits == run.compute_reference_commits(len(commits))


@pytest.mark.sanitized
def test_every_format_and_pattern_has_the_local_digests(run, s3):
    directory = run.directory / "tokens"
    for name in ["a/deep", "b+c=d é", ".hidden"]:
        (directory / name).mkdir(parents=True)
    arrays = [numpy.array(generate_tokens(9000 + seed, seed)) for seed in range(6)]
    numpy.save(directory / "a/deep/1.npy", arrays[0].astype(">i8"))
    numpy.save(directory / "2.npy", arrays[1].astype("u1"))
    numpy.save(directory / ".hidden/3.npy", arrays[2])
    arrays[3].astype("<i4").tofile(directory / "b+c=d é/megatron.bin")
    (directory / "b+c=d é/megatron.idx").write_bytes(
        b"MMIDIDX\0\0" + struct.pack("<QBQQi", 1, 4, 1, 2, len(arrays[3])))
    arrays[4].astype("<u2").tofile(directory / "a/headerless.bin")
    write_shard(directory / "val[0].bin", arrays[5].tolist())
    s3.upload_directory(directory, "tokens")
    run.configure([], {**SHORT_RUN, "data.train_weights": [1, 2]})
    commits = [train_commits(run, name, settings={
        "data.train": [f"{root}/tokens/**/*.npy", f"{root}/tokens/[ab]*/*.bin"],
        "data.validation": [f"{root}/tokens/val[0].bin"]})
        for name, root in [("local", run.directory), ("remote", s3.url)]]
    assert commits[0] == commits[1]
    assert evaluate(run.directory / "remote") == evaluate(run.directory / "local")
    assert {request.method for request in s3.requests} == {"GET"}


def test_the_tokenizer_and_initial_weights_come_from_the_bucket(run, s3):
    check_success(run_farpipe("prepare", TEXT_PATH, "--vocab-size=300", "--threads=1",
                              "--validation-fraction=0.1", "--output", run.directory / "corpus"))
    run.configure([], {**SHORT_RUN, "model.vocab_size": 300, **select_corpus(run.directory)})
    check_success(train(run, "base"))
    check_success(run_farpipe("export", run.directory / "base",
                              "--output", run.directory / "model"))
    for name in ["corpus", "model"]:
        s3.upload_directory(run.directory / name, name)
    s3.inject_faults(["damaged_response", None, "slow_down", None, None, None] * 100,
                     lambda request: request.key)
    results = []
    for name, root in [("local", run.directory), ("remote", s3.url)]:
        commits = train_commits(run, name, settings={
            **select_corpus(root), "data.initial_weights": f"{root}/model/",
            "training.mask_documents": True})
        export = run.directory / f"{name}-export"
        check_success(run_farpipe("export", run.directory / name, "--output", export))
        results.append((commits, {path.name: path.read_bytes() for path in export.iterdir()}))
    assert results[0] == results[1] and "tokenizer.model" in results[1][1]
    result = train(run, "missing", settings={"data.initial_weights": f"{s3.url}/absent"})
    assert result.returncode == 1 and f"{s3.url}/absent: it does not exist" in result.stderr
    # A run with a checkpoint needs its initial weights no more.
    s3.select_fault = lambda request: (
        "/model/" in request.query.get("prefix", "") and "access_denied")
    fork_directory(run.directory / "remote", settings={"training.steps": 9})
    assert len(train_commits(run, "remote", settings={
        **select_corpus(s3.url), "data.initial_weights": f"{s3.url}/model"})) == 9


@pytest.mark.sanitized
def test_faults_and_a_small_cache_change_no_digest(run, s3, monkeypatch):
    monkeypatch.setenv("FARPIPE_S3_TIMEOUT_MS", "1500")
    write_corpus(run, s3, block_count=24)
    generator = random.Random(1)
    faults = ["damaged_response"] * 4 + ["truncated_response", "slow_down", "error_in_200", "reset"]
    s3.inject_faults([None] * 2 + ["damaged_response"] * 3 + ["hang"] + [
        generator.choice(faults + [None] * 32) for _ in range(10000)],
        lambda request: request.key)
    run.configure([], {**ENDLESS_RUN, **select_corpus(s3.url), "data.cache_mib": 1})
    trainer = start_trainer(run)
    wait_for_commits(run, trainer, 10)
    [size_bytes] = list_cache_sizes(trainer)
    assert 0 < size_bytes <= 1 << 20
    trainer.kill()
    check_local_digests(run, read_commits(run.directory / "remote")[:10], ENDLESS_RUN)


def test_train_waits_for_the_end_of_an_outage_and_refuses_a_changed_object(run, s3, monkeypatch):
    monkeypatch.setenv("AWS_MAX_ATTEMPTS", "1")
    write_corpus(run, s3, block_count=24)
    run.configure([], {**ENDLESS_RUN, **select_corpus(s3.url), "data.cache_mib": 1})
    trainer = start_trainer(run)
    wait_for_commits(run, trainer, 2)
    s3.select_fault = lambda request: "slow_down"
    log_path = run.directory / "remote.log"
    wait_until(lambda: f"waiting for the bucket: cannot read {s3.url}/corpus/" in
               log_path.read_text(), "the trainer reports the outage", [trainer])
    s3.select_fault = lambda request: None
    wait_for_commits(run, trainer, len(read_commits(run.directory / "remote")) + 2)

    original = (run.directory / "corpus/train_1.bin").read_bytes()
    s3.put_object("corpus/train_1.bin", original[:4096] + original[-2:] + original[4096:-2])
    wait_until(lambda: trainer.poll() is not None, "the trainer exits")
    assert trainer.returncode == 1 and "train_1.bin: it has changed" in log_path.read_text()
    assert "train_1.bin has changed" in train(run, "remote").stderr
    s3.put_object("corpus/train_1.bin", original)
    trainer = start_trainer(run)
    wait_for_commits(run, trainer, len(read_commits(run.directory / "remote")) + 2)
    trainer.kill()
    check_local_digests(run, read_commits(run.directory / "remote"), ENDLESS_RUN)


def test_a_restart_and_a_fork_download_only_what_they_train_on(run, s3):
    size_bytes = write_corpus(run, s3, block_count=128)
    settings = {**SHORT_RUN, "training.steps": 2, "training.microbatches": 2}
    run.configure([], {**settings, **select_corpus(s3.url)})
    check_success(train(run, "remote"))
    assert size_bytes < count_read_bytes(s3.requests) < 2.2 * size_bytes
    s3.requests.clear()
    s3.put_object("corpus/train_2.bin", (run.directory / "train.bin").read_bytes())
    fork_directory(run.directory / "remote", settings={"training.steps": 4})
    assert "ignoring" in check_success(train(run, "remote", settings={"data.cache_mib": 9})).stderr
    assert len(read_commits(run.directory / "remote")) == 4
    assert count_read_bytes(s3.requests) < size_bytes / 3


def test_tls_verifies_the_server_and_spares_the_second_reading(run, s3, monkeypatch):
    size_bytes = write_corpus(run, s3, block_count=32)
    endpoint, certificate_path = s3.enable_tls(run.directory)
    monkeypatch.setenv("AWS_ENDPOINT_URL", endpoint)
    run.configure([], {**SHORT_RUN, **select_corpus(s3.url)})
    result = train(run, "remote")
    assert result.returncode == 1 and "certificate" in result.stderr and not s3.requests
    monkeypatch.setenv("AWS_CA_BUNDLE", str(certificate_path))
    commits = train_commits(run, "remote")
    assert size_bytes < count_read_bytes(s3.requests) < 1.2 * size_bytes
    check_local_digests(run, commits, SHORT_RUN)


def test_launch_downloads_the_corpus_in_one_process(run, s3):
    size_bytes = write_corpus(run, s3, block_count=128)
    settings = {**SHORT_RUN, "training.steps": 2, "training.microbatches": 2}
    run.configure(create_workers([2, 2]), {**settings, **select_corpus(s3.url)})
    assert run.launch() == 0
    assert count_read_bytes(s3.requests) < 2.9 * size_bytes
    check_local_digests(run, read_commits(run.output_directory), settings)
    for path, content in read_tree(run.directory).items():
        for secret in (ACCESS_KEY_ID, SECRET_ACCESS_KEY):
            assert secret.encode() not in (content or b""), path


def test_new_workers_of_stage_0_do_not_download_the_corpus(run, s3, monkeypatch):
    monkeypatch.setenv("AWS_MAX_ATTEMPTS", "1")
    monkeypatch.setenv("FARPIPE_S3_TIMEOUT_MS", "8000")
    write_corpus(run, s3, block_count=64)
    settings = {**ENDLESS_RUN, "training.microbatches": 2, "model.layers_per_stage": [1, 1]}
    group = FixedAddressGroup(run, {**settings, **select_corpus(s3.url), "data.cache_mib": 1},
                              names="abcd")

    def wait_for_progress(name):
        step = max(len(group.read_commits(other)) for other in group.processes) + 4
        wait_until(lambda: len(group.read_commits(name)) >= step, f"{name} has step {step}",
                   [group.processes[name]])

    # A worker that starts during an outage waits for its end.
    s3.select_fault = lambda request: "slow_down"
    group.start_workers({"a": 0, "b": 1, "d": 1})  # Without a, b alone could not take over.
    group.wait_for_log("a", "waiting for the bucket")
    s3.select_fault = lambda request: None
    wait_for_progress("b")
    wait_for_progress("d")

    for fault, cause in [("slow_down", "503 SlowDown"), ("hang", "has not sent a block")]:
        s3.select_fault = lambda request, fault=fault: fault
        wait_until(lambda: cause in json.dumps(group.read_status("b")), f"status says {cause}")

    # The check of a fork does not wait for the bucket, once its cached listing has expired.
    s3.select_fault = lambda request: "slow_down"
    wait_until(lambda: "503 SlowDown" in group.query(
        "fork", "b", "--dry-run", "--set=optimizer.learning_rate=0.01").stderr,
        "a fork is refused with the cause")

    # Only the first reading of the corpus asks for more than a block.
    def refuse_large_ranges(request):
        first, last = map(int, request.headers.get("range", "bytes=0-0")[6:].split("-"))
        return "access_denied" if last - first >= BLOCK_SIZE_BYTES else None

    s3.select_fault = refuse_large_ranges
    wait_for_progress("b")
    group.processes["a"].kill()
    wait_for_progress("b")  # b and d have taken stage 0 over.
    s3.put_object("corpus/train_2.bin", (run.directory / "train.bin").read_bytes())
    group.start("c", 0, join="b")
    group.wait_for_status("c", lambda status: any(
        worker["name"] == "c" and worker["state_step"] for worker in status["workers"]),
        "c has the state of stage 0")
    wait_for_progress("c")
    group.kill("b", "c", "d")
    assert not any(request.fault == "access_denied" for request in s3.requests)
    commits = group.read_commits("c")
    run.configure([], {**settings, **select_corpus(run.directory)})
    assert [commit["digest"] for commit in commits] == [
        commit["digest"] for commit in run.compute_reference_commits(len(commits))]


def test_bad_locations_get_clear_errors_and_create_nothing(run, s3, monkeypatch):
    monkeypatch.setenv("AWS_MAX_ATTEMPTS", "1")
    write_corpus(run, s3, block_count=2)
    s3.put_object("text/train.txt", b"plain text, and no token file\n")
    run.configure([], {**SHORT_RUN, **select_corpus(s3.url)})
    files = read_tree(run.directory)
    for pattern, fault, message in [
            ("s3://absent-bucket/*.bin", None, "NoSuchBucket"),
            (f"{s3.url}/corpus/*.npy", None, "no object matches"),
            (f"{s3.url}/text/*", None, "train.txt is text, not a token file"),
            (f"{s3.url}/corpus/*.bin", None, "validation must be held out"),
            ("s3://id:secret@bucket/*.bin", None, "data.train must be s3://BUCKET/KEY"),
            (f"{s3.url}/corpus/train_0.bin", "access_denied", "check the credentials"),
            (f"{s3.url}/corpus/train_0.bin", "reset", "cannot list")]:
        s3.inject_faults(itertools.repeat(fault, 100))
        result = train(run, settings={"data.train": [pattern]})
        assert result.returncode == 1 and message in result.stderr, result.stderr
        assert "secret@" not in result.stderr
    assert read_tree(run.directory) == files
