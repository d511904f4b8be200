"""`export`, `evaluate`, `generate` and `fork --output` read an archive as they read its run."""

import re
import shutil

import pytest

from fork_helpers import (ALL_SNAPSHOTS, create_data_setting, evaluate, fork_directory,
                          read_commits, run_fork, train, train_commits)
from launched_run import check_success, create_workers, read_tree, run_farpipe
from trained_run import TEXT_PATH

# The rate is constant, so that a snapshot can be annealed.
SETTINGS = {"training.steps": 15, "model.layers_per_stage": [1, 1], "optimizer.decay_fraction": 0,
            **ALL_SNAPSHOTS}
ANNEALING = {"training.steps": 16, "optimizer.decay_steps": 6}


class Archive:
    def __init__(self, directory, bucket):
        self.directory = directory
        self.bucket = bucket
        self.location = bucket.url if bucket else str(directory)

    def read_objects(self):
        if self.bucket:
            return {key: self.bucket.read_object(key) for key in self.bucket.list_keys()}
        return {str(path.relative_to(self.directory)): path.read_bytes()
                for path in self.directory.rglob("*") if path.is_file()}

    def put_object(self, key, content):
        if self.bucket:
            self.bucket.put_object(key, content)
        else:
            (self.directory / key).write_bytes(content)


@pytest.fixture(params=["directory", "bucket"])
def archive(request, tmp_path):
    return Archive(tmp_path / "archive",
                   request.getfixturevalue("s3") if request.param == "bucket" else None)


def train_archived_run(run, archive, settings=None):
    """Sets checkpoint.archive only for this start, so that the configuration suits a branch."""
    check_success(train(run, settings={"checkpoint.archive": archive.location, **(settings or {})}))


def list_digests(commits):
    return [commit["digest"] for commit in commits]


def test_the_archive_alone_gives_the_results_of_the_directory(run, archive):
    check_success(run_farpipe("prepare", TEXT_PATH, "--vocab-size=300", "--threads=1",
                              "--validation-fraction=0.1", "--output", run.directory / "corpus"))
    run.configure([], {**SETTINGS, "model.vocab_size": 300, "data.train": ["corpus/train_*.bin"],
                       "data.validation": ["corpus/val_*.bin"]})
    train_archived_run(run, archive)

    def read_results(source, name):
        export = run.directory / name
        check_success(run_farpipe("export", source, "--step=10", "--output", export))
        return [evaluate(source), evaluate(source, "--step=5"),
                check_success(run_farpipe("generate", source, "--max-tokens=20")).stdout,
                {path.name: path.read_bytes() for path in export.iterdir()}]

    expected = read_results(run.directory / "train", "expected")
    assert expected[0]["step"] == 15 and "tokenizer.model" in expected[3]
    shutil.rmtree(run.directory / "train")
    objects = archive.read_objects()
    if archive.bucket:
        archive.bucket.inject_faults([None, "damaged_response", None, None, "slow_down", None] * 99,
                                     lambda request: request.key)
    assert read_results(archive.location, "actual") == expected
    assert archive.read_objects() == objects
    result = run_farpipe("evaluate", archive.location, "--step=7")
    assert result.returncode == 1 and "[5, 10, 15]" in result.stderr


@pytest.mark.sanitized
def test_a_snapshot_is_annealed_with_its_optimizer_state(run, archive):
    run.configure([], SETTINGS)
    train_archived_run(run, archive)
    main_commits = read_commits(run.directory / "train")
    files, objects = read_tree(run.directory / "train"), archive.read_objects()
    for name, source in [("copied", run.directory / "train"), ("restored", archive.location)]:
        fork_directory(source, 10, ANNEALING, ["--output", run.directory / name])
    # The main run's command would give the branch the main run's archive.
    result = train(run, "restored", settings={"checkpoint.archive": archive.location})
    assert "give the branch its own checkpoint.archive" in result.stderr
    commits = train_commits(run, "restored")
    assert commits == train_commits(run, "copied") and commits[:10] == main_commits[:10]
    assert read_tree(run.directory / "train") == files and archive.read_objects() == objects

    # A run that has had this schedule from its start computes the same weights.
    losses = [commit["loss"] for commit in commits]
    planned_commits = train_commits(run, "planned", settings=ANNEALING)
    assert losses == [commit["loss"] for commit in planned_commits]
    # Step 12 is the first with a lower rate, which the next loss shows.
    main_losses = [commit["loss"] for commit in main_commits]
    assert losses[:12] == main_losses[:12] and losses[12] != main_losses[12]
    assert "current run already" in fork_directory(
        archive.location, 10, ANNEALING, ["--output", run.directory / "restored"]).stdout


def test_a_cluster_continues_a_branch_of_a_forked_run(run, tmp_path):
    archive = Archive(tmp_path / "archive", None)
    run.configure(create_workers([1, 1]), SETTINGS)
    train_archived_run(run, archive)
    fork_directory(run.directory / "train", 10, create_data_setting(run, "other.bin", seed=5))
    train_archived_run(run, archive)
    for arguments in [[], ["--step=5"], ["--step=10"]]:
        expected = evaluate(run.directory / "train", *arguments)
        assert evaluate(archive.location, *arguments) == expected
    for source, output in [(run.directory / "train", run.directory / "copied"),
                           (archive.location, run.output_directory)]:
        fork_directory(source, settings={"training.steps": 20}, arguments=["--output", output])
    assert run.launch("--set", f"checkpoint.archive={tmp_path}/branch-archive") == 0
    commits = train_commits(run, "copied")
    assert len(commits) == 20 and list_digests(run.read_commits()) == list_digests(commits)
    assert evaluate(tmp_path / "branch-archive")["digest"] == commits[-1]["digest"]


def test_a_damaged_state_is_named_and_never_used(run, archive):
    run.configure([], SETTINGS)
    train_archived_run(run, archive)
    key, content = max((item for item in archive.read_objects().items()
                        if re.search("-0*15/", item[0])),
                       key=lambda item: len(item[1]))
    archive.put_object(key, content[:-99] + bytes([content[-99] ^ 1]) + content[-98:])
    output = ["--output", run.directory / "result"]
    for arguments in [["evaluate"], ["export", *output], ["fork", *output]]:
        result = run_farpipe(arguments[0], archive.location, *arguments[1:])
        assert result.returncode == 1 and key in result.stderr, result.stderr
    assert "incomplete fork" in train(run, "result").stderr
    fork_directory(archive.location, 10, ANNEALING, output)
    assert len(train_commits(run, "result")) == 16


def test_bad_requests_are_refused(run, archive):
    run.configure([], SETTINGS)
    if archive.bucket:
        assert "holds no archive" in run_farpipe("evaluate", archive.location).stderr
        assert "NoSuchBucket" in run_farpipe("evaluate", "s3://absent-bucket/run").stderr
    train_archived_run(run, archive)
    objects = archive.read_objects()
    output = ["--output", run.directory / "branch"]
    for step, settings, arguments, message in [
            (10, ANNEALING, [], "pass --output"),
            (7, ANNEALING, output, "cannot fork at step 7"),
            (10, {"optimizer.decay_steps": 16}, output, "must be at most training.steps (15)"),
            (10, {"optimizer.decay_steps": -1}, output, "optimizer.decay_steps"),
            (10, ANNEALING, ["--output", f"{archive.location}/branch"],
             "is a URL" if archive.bucket else "is inside")]:
        result = run_fork(archive.location, step, settings, arguments)
        assert result.returncode == 1 and message in result.stderr, result.stderr
    assert archive.read_objects() == objects and not (run.directory / "branch").exists()
