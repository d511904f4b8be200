"""checkpoint.archive as a bucket, behind a proxy that injects faults and kills workers."""

import collections
import itertools
import json
import re
import threading

import pytest
from archive_helpers import ArchivedCluster, list_archived_steps
from fork_helpers import (ALL_SNAPSHOTS, evaluate, fork_directory, read_commits, train,
                          train_commits)
from launched_run import check_success, read_tree, run_farpipe, wait_until
from s3_requests import SECRET_ACCESS_KEY

ONE_SITE = {"a": (0, "east"), "b": (1, "east")}
THREE_SITES = {"a": (0, "east"), "b": (1, "central"), "c": (2, "west"),
               "d": (0, "central"), "e": (1, "west"), "f": (2, "east")}
NO_ARCHIVE = {"checkpoint.archive": ""}
SHORT_RUN = {"training.steps": 10, "model.layers_per_stage": [1, 1]}


def describe_request(request):
    """Returns the method and the kind of object, such as "PUT stage1"."""
    parts = request.key.split("/")
    kind = parts[-1].partition("-")[0] if "steps" in parts else parts[1] if parts[1:] else "list"
    return f"{request.method} {kind}"


def test_a_run_survives_the_loss_of_all_disks_twice(run, s3):
    s3.put_object("data/train.bin", (run.directory / "train.bin").read_bytes())
    s3.put_object("data/val.bin", (run.directory / "val.bin").read_bytes())
    location = f"{s3.url}/archive"
    local_data = {"data.train": ["train.bin"], "data.validation": ["val.bin"]}
    # No step may expire before the rollback, however far the run has got by then.
    settings = {"model.layers_per_stage": [1, 1, 1], "training.steps": 1000000,
                "optimizer.decay_fraction": 0, "checkpoint.snapshot_every": 20,
                "checkpoint.archive_keep_snapshots": 1000, **ALL_SNAPSHOTS}
    cluster = ArchivedCluster(run, location, THREE_SITES, {
        **settings, **{name: [f"{s3.url}/data/{path}"] for name, [path] in local_data.items()}})
    cluster.start_members()
    archived_step = cluster.wait_for_archive("a", 20)["newest_step"]
    cluster.lose_disks()

    cluster.start_members()
    origin_step = cluster.wait_for_restore()
    assert origin_step >= archived_step
    cluster.wait_for_archive("a", origin_step + 20)
    assert min(step for name in THREE_SITES
               for step in cluster.list_computed_steps(name)) > origin_step
    # The rollback's own steps do not arrive, so only its record says which steps are abandoned.
    s3.select_fault = lambda request: "access_denied" if "/steps/1-" in request.key else None
    changes = {"optimizer.learning_rate": 0.001, "training.steps": origin_step + 30}
    result = check_success(cluster.query(
        "fork", "a", "--fork-at", origin_step,
        *(f"--set={name}={value}" for name, value in changes.items())))
    assert f"Its record has arrived in the archive {location}." in result.stdout
    cluster.lose_disks()
    s3.select_fault = lambda request: None

    cluster.start_members()
    assert cluster.wait_for_restore() == origin_step
    assert set(cluster.wait_for_exit()) == {0}
    commits = cluster.read_commits("a")
    cluster.check_commits(commits)
    cluster.lose_disks()

    cluster.edit_config({**local_data, **NO_ARCHIVE})
    run.compute_reference_commits(origin_step)
    assert train_commits(run, "train", origin_step, changes) == commits

    for name, source in [("from_archive", location), ("from_train", run.directory / "train")]:
        check_success(run_farpipe("export", source, "--output", run.directory / name / "model"))
        fork_directory(source, origin_step, {"training.steps": origin_step + 5,
                                             "optimizer.learning_rate": 0.002,
                                             "optimizer.decay_steps": 5},
                       ["--output", run.directory / name / "branch"])
        check_success(train(run, f"{name}/branch"))
    archived, reference = run.directory / "from_archive", run.directory / "from_train"
    assert read_commits(archived / "branch") == read_commits(reference / "branch")
    assert list(read_tree(archived / "model").values()) == list(
        read_tree(reference / "model").values())
    assert evaluate(location) == evaluate(run.directory / "train")


def test_each_state_is_uploaded_once(run, s3):
    members = {name: (index % 2, "east") for index, name in enumerate("abcdef")}
    cluster = ArchivedCluster(run, s3.url, members, SHORT_RUN)
    cluster.start_members()
    assert set(cluster.wait_for_exit()) == {0}
    counts = collections.Counter(request.key for request in s3.requests
                                 if describe_request(request).startswith("PUT stage"))
    assert list(counts.values()) == [1] * 4
    contents = [s3.read_object(key) for key in s3.list_keys()]
    contents += [cluster.read_log(name).encode() for name in members]
    assert not any(SECRET_ACCESS_KEY.encode() in content for content in contents)


def test_a_process_is_killed_at_every_kind_of_request(run, s3):
    """One directory is killed during each kind of its uploads, and then one during its restore."""
    run.configure([], {**SHORT_RUN, "checkpoint.archive": s3.url})
    expected = train_commits(run, "reference", settings=NO_ARCHIVE)
    for name, required_kinds in [
            ("uploader", {"PUT runs", "PUT inputs", "PUT claims", "PUT stage1", "GET stage1",
                          "PUT receipt1", "PUT commits", "PUT manifest", "DELETE claims"}),
            ("restorer", {"GET runs", "GET manifest", "GET inputs", "GET stage1", "GET commits"})]:
        kinds = set()
        lock = threading.Lock()

        def kill_at_new_kind(request):
            with lock:
                if process.poll() is not None or describe_request(request) in kinds:
                    return None
                kinds.add(describe_request(request))
                process.kill()
                process.wait()
            return "lost_response"

        s3.select_fault = kill_at_new_kind
        for _ in range(100):
            with lock:
                process = run.start_process(
                    ["train", run.config_path, "--output", run.directory / name, "--threads", 1],
                    run.directory / f"{name}.log")
            if process.wait() != -9:
                break
        assert process.returncode == 0 and required_kinds <= kinds
        assert read_commits(run.directory / name) == expected
        assert list_archived_steps(s3.list_keys()) == [(0, 5), (0, 10)]
    log = (run.directory / "restorer.log").read_text()
    assert "Restored step 10 " in log and not re.search("replaying|warning|computed again", log)


@pytest.mark.parametrize("kind", ["GET stage1", "GET commits"])
def test_a_worker_that_is_killed_during_its_restore_repeats_it(run, s3, kind):
    cluster = ArchivedCluster(run, s3.url, ONE_SITE, SHORT_RUN)
    expected = train_commits(run)
    has_arrived = threading.Event()
    s3.select_fault = lambda request: describe_request(request) == kind and (
        has_arrived.set() or "hang")
    cluster.start_members(names="b")
    wait_until(has_arrived.is_set, f"b sends {kind}")
    assert "step 10 from the archive" in cluster.read_status("b")["waiting_for"]
    cluster.kill("b")
    s3.select_fault = lambda request: None
    cluster.start_members()
    assert set(cluster.wait_for_exit()) == {0}
    assert cluster.list_computed_steps("b") == []
    cluster.check_commits(expected)


def test_transient_faults_change_nothing(run, s3):
    run.configure([], {**SHORT_RUN, "checkpoint.archive": s3.url})
    faults = itertools.cycle(["slow_down", "reset", "damaged_response", "lost_response",
                              "damaged_request", "truncated_response", "internal_error"])
    counts = collections.Counter()

    def fail_first_request(request):
        counts[request.method, request.key] += 1
        return next(faults) if request.key and counts[request.method, request.key] == 1 else None

    s3.select_fault = fail_first_request
    expected = train_commits(run)
    assert list_archived_steps(s3.list_keys()) == [(0, 5), (0, 10)]
    counts.clear()
    assert "Restored step 10 " in check_success(train(run, "restored")).stdout
    assert read_commits(run.directory / "restored") == expected


def test_a_bucket_that_refuses_deletions_gets_every_upload(run, s3):
    run.configure([], {**SHORT_RUN, "checkpoint.archive": s3.url})
    s3.select_fault = lambda request: request.method == "DELETE" and "access_denied"
    result = check_success(train(run))
    assert "retention has failed" in result.stderr and "AccessDenied" in result.stderr
    assert list_archived_steps(s3.list_keys()) == [(0, 5), (0, 10)]


@pytest.mark.parametrize("cause", ["bucket", "credentials"])
def test_no_run_starts_without_access_to_the_bucket(run, s3, monkeypatch, cause):
    if cause == "credentials":
        monkeypatch.setenv("AWS_SECRET_ACCESS_KEY", "a-wrong-secret")
    location, code = {"bucket": ("s3://missing-bucket/run", "NoSuchBucket"),
                      "credentials": (s3.url, "SignatureDoesNotMatch")}[cause]
    cluster = ArchivedCluster(run, location, ONE_SITE, SHORT_RUN)
    result = train(run)
    assert result.returncode == 1 and code in result.stderr and location in result.stderr
    assert not (run.directory / "train").exists()
    cluster.start_members()
    for name in ONE_SITE:
        status = cluster.wait_for_status(name, lambda status: code in status["waiting_for"],
                                         "the status names the cause")
        assert status["last_commit"] is None
        assert "a-wrong-secret" not in json.dumps(status) + cluster.read_log(name)
