"""Starts, forks and stops while a bucket is unreachable, has changed, or lacks its credentials."""

import re
import signal

import pytest
from archive_helpers import ArchivedCluster, list_archived_steps
from fork_helpers import read_commits, train
from launched_run import ENDLESS_RUN, FIXED_STAGES, check_success, run_farpipe, wait_until
from s3_requests import ACCESS_KEY_ID, SECRET_ACCESS_KEY
from test_s3_data import check_local_digests, select_corpus, start_trainer, write_corpus
from trained_run import TEXT_PATH
from worker_cluster import FixedAddressGroup

TWO_STAGES = {"model.layers_per_stage": [1, 1]}
SHORT_RUN = {**TWO_STAGES, **FIXED_STAGES, "training.steps": 4}


@pytest.fixture(autouse=True)
def limit_attempts(isolate_aws_settings, monkeypatch):
    monkeypatch.setenv("AWS_MAX_ATTEMPTS", "1")


def set_outage(s3, has_outage):
    s3.select_fault = lambda request: has_outage and "slow_down"


def upload_weights(run, s3, settings):
    """Returns the setting that names them."""
    run.configure([], settings)
    check_success(train(run, "base"))
    check_success(run_farpipe("export", run.directory / "base",
                              "--output", run.directory / "model"))
    s3.upload_directory(run.directory / "model", "model")
    return {"data.initial_weights": f"{s3.url}/model"}


def upload_prepared_corpus(run, s3):
    """Returns the settings that train on it."""
    check_success(run_farpipe("prepare", TEXT_PATH, "--vocab-size=300", "--threads=1",
                              "--validation-fraction=0.1", "--output", run.directory / "corpus"))
    s3.upload_directory(run.directory / "corpus", "corpus")
    return {"model.vocab_size": 300, **select_corpus(s3.url)}


def check_workers_finish(group):
    wait_until(lambda: all(process.poll() is not None for process in group.processes.values()),
               "the workers exit")
    assert set(group.wait_for_exit()) == {0}
    assert group.read_commits("b") == group.run.compute_reference_commits(4)


def test_a_worker_that_joins_during_an_outage_gets_the_initial_weights_later(run, s3):
    group = FixedAddressGroup(run, {**SHORT_RUN, **upload_weights(run, s3, SHORT_RUN)}, names="ab")
    group.start("a", 0)
    group.wait_for_log("a", "Joined run")
    set_outage(s3, True)
    group.start("b", 1)
    group.wait_for_status("b", lambda status: "data.initial_weights" in status["waiting_for"]
                          and status["phase"] != "starting", "b lacks the weights")
    set_outage(s3, False)
    check_workers_finish(group)


@pytest.mark.parametrize("needs", ["weights", "end_token"])
def test_a_new_cluster_waits_for_the_settings_in_the_bucket(run, s3, needs):
    if needs == "end_token":
        settings = {**upload_prepared_corpus(run, s3), "training.mask_documents": True}
    else:
        settings = upload_weights(run, s3, SHORT_RUN)
    group = FixedAddressGroup(run, {**SHORT_RUN, **settings}, names="ab")
    set_outage(s3, True)
    group.start("a", 0, join="")
    group.start("b", 1, join="a")
    for name in "ab":
        wait_until(lambda: re.search("Waiting for .*503 SlowDown", group.read_log(name)),
                   f"{name} waits for the bucket", group.processes.values())
    set_outage(s3, False)
    check_workers_finish(group)


def test_a_live_fork_lists_the_tokenizer_again(run, s3):
    settings = upload_prepared_corpus(run, s3)
    s3.put_object("corpus/tokenizer_source/tokenizer_config.json", b"{}")
    group = FixedAddressGroup(run, {**ENDLESS_RUN, **FIXED_STAGES, **settings}, names="ab")
    group.start_workers({"a": 0, "b": 1})
    group.wait_for_step("a", 1)
    s3.requests.clear()
    check_success(group.query("fork", "a", "--dry-run", "--set=optimizer.learning_rate=0.01"))
    assert any(request.query.get("prefix", "").endswith("/corpus/tokenizer_source/")
               for request in s3.requests)


def test_an_interrupt_saves_the_computed_steps_of_a_stalled_trainer(run, s3):
    write_corpus(run, s3, block_count=24)
    settings = {**ENDLESS_RUN, "checkpoint.commit_every": 1000, "checkpoint.snapshot_every": 1000}
    run.configure([], {**settings, **select_corpus(s3.url), "data.cache_mib": 1})
    trainer = start_trainer(run)
    log_path = run.directory / "remote.log"
    wait_until(lambda: re.search(r"step \d+/", log_path.read_text()), "a step is computed",
               [trainer])
    set_outage(s3, True)
    wait_until(lambda: "waiting for the bucket" in log_path.read_text(), "the trainer stalls",
               [trainer])
    trainer.send_signal(signal.SIGINT)
    wait_until(lambda: trainer.poll() is not None, "the trainer exits")
    assert trainer.returncode == -signal.SIGINT
    commits = read_commits(run.directory / "remote")
    assert len(commits) >= max(map(int, re.findall(r"step (\d+)/", log_path.read_text())))
    assert f"Stopped after step {len(commits)}." in log_path.read_text()
    check_local_digests(run, commits, settings)


def test_a_run_with_commits_outlasts_its_missing_credentials(run, s3, monkeypatch):
    credentials_path = run.directory / "credentials"
    monkeypatch.delenv("AWS_ACCESS_KEY_ID")
    monkeypatch.delenv("AWS_SECRET_ACCESS_KEY")
    monkeypatch.setenv("AWS_PROFILE", "training")
    monkeypatch.setenv("AWS_SHARED_CREDENTIALS_FILE", str(credentials_path))
    cluster = ArchivedCluster(run, s3.url, {"a": (0, "east"), "b": (1, "east")}, ENDLESS_RUN)
    cluster.start_members("--set=checkpoint.archive=''")
    for name in "ab":
        cluster.wait_for_step(name, 5)
    cluster.kill("a", "b")
    cluster.start_members()
    cluster.wait_for_step("a", len(cluster.read_commits("a")) + 5)
    cluster.wait_for_status("a", lambda status: "AWS_PROFILE" in status["archive"]["error"],
                            "the status names the cause")
    temporary_path = run.directory / "credentials.tmp"
    temporary_path.write_text(f"[training]\naws_access_key_id = {ACCESS_KEY_ID}\n"
                              f"aws_secret_access_key = {SECRET_ACCESS_KEY}\n")
    temporary_path.rename(credentials_path)
    wait_until(lambda: list_archived_steps(s3.list_keys()), "a step is archived")


def test_train_resumes_with_half_a_key_pair(run, monkeypatch):
    run.configure([], SHORT_RUN)
    check_success(train(run))
    monkeypatch.setenv("AWS_ACCESS_KEY_ID", ACCESS_KEY_ID)
    check_success(run_farpipe("fork", run.directory / "train", "--set=training.steps=1000000"))
    log_path = run.directory / "train.log"
    trainer = run.start_process(["train", run.config_path, "--output", run.directory / "train",
                                 "--threads", 1, "--set=checkpoint.archive=s3://bucket/run"],
                                log_path)
    wait_until(lambda: len(read_commits(run.directory / "train")) > 4 and
               "training continues" in log_path.read_text(), "training continues", [trainer])
