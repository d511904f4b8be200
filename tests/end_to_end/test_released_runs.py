"""Directories that a release wrote open whole, and their runs continue with the same digests."""

import json
import shutil
import struct
import tarfile

import pytest
from launched_run import check_success, read_json_lines, remove_times, run_farpipe
from released_runs import FIXTURE_DIRECTORY

ARCHIVE_NAMES = sorted(path.name for path in FIXTURE_DIRECTORY.glob("*.tar.xz"))


def extract_run(name, directory):
    with tarfile.open(FIXTURE_DIRECTORY / name) as archive:
        archive.extractall(directory)
    return directory / "output"


def read_tensors(directory):
    """Returns the type, the shape and the bytes of each tensor of an exported model."""
    content = (directory / "model.safetensors").read_bytes()
    (header_size,) = struct.unpack_from("<Q", content)
    header, data = json.loads(content[8:8 + header_size]), content[8 + header_size:]
    # Earlier releases stored the anchors and the projectors without the name of their module.
    return {name.removeprefix("model.subspaces."):
            (entry["dtype"], entry["shape"], data[slice(*entry["data_offsets"])])
            for name, entry in header.items() if name != "__metadata__"}


@pytest.mark.parametrize("name", ARCHIVE_NAMES)
def test_verifies_evaluates_and_exports(tmp_path, name):
    output = extract_run(name, tmp_path)
    check_success(run_farpipe("verify", output))
    check_success(run_farpipe("export", output, "--output", tmp_path / "exported"))
    assert "lm_head.weight" in read_tensors(tmp_path / "exported")
    if (tmp_path / "model").exists():  # Release 0.1.0 could not export after initial weights.
        assert read_tensors(tmp_path / "exported") == read_tensors(tmp_path / "model")
    result = check_success(run_farpipe("evaluate", output, "--data", tmp_path / "val.bin"))
    evaluation = json.loads(result.stdout)
    commit = json.loads((tmp_path / "expected_commits.json").read_text())[evaluation["step"] - 1]
    assert evaluation["digest"] == commit["digest"]
    assert evaluation["loss"] == pytest.approx(commit["loss"], rel=0.25)


@pytest.mark.parametrize("name", ARCHIVE_NAMES)
def test_resumes_with_the_released_digests(tmp_path, name):
    output = extract_run(name, tmp_path)
    shutil.rmtree(tmp_path / "initial", ignore_errors=True)  # A resumed run does not need them.
    shutil.rmtree(output / "workers" / "s0a", ignore_errors=True)  # Nor does a new worker.
    command = ["launch", "--no-pin"] if name.startswith("launch") else ["train"]
    check_success(run_farpipe(*command, tmp_path / "config.toml", "--output", output,
                              "--threads", 1))
    expected = json.loads((tmp_path / "expected_commits.json").read_text())
    assert remove_times(read_json_lines(output / "commits.jsonl")) == expected
    check_success(run_farpipe("verify", output))
    result = check_success(run_farpipe("evaluate", output))
    assert json.loads(result.stdout)["loss"] == expected[-1]["validation_loss"]


@pytest.mark.parametrize("name", [name for name in ARCHIVE_NAMES if name.startswith("train")])
def test_forks_with_the_released_losses(tmp_path, name):
    output = extract_run(name, tmp_path)
    step = len(read_json_lines(output / "commits.jsonl"))
    command = ["train", tmp_path / "config.toml", "--output", output, "--threads", 1]
    check_success(run_farpipe(*command, "--set", f"checkpoint.snapshot_every={step + 2}"))
    check_success(run_farpipe("fork", output, "--fork-at", step + 2))
    check_success(run_farpipe(*command))
    expected = json.loads((tmp_path / "expected_commits.json").read_text())
    assert [commit["loss"] for commit in read_json_lines(output / "commits.jsonl")] == [
        commit["loss"] for commit in expected]
