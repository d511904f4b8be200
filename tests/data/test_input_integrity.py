"""No input is lost, misread or exposed without notice, and no damaged copy blocks a run."""

import array
import os
import pathlib
import shutil
import struct
import subprocess

import pytest

from launched_run import BINARY, check_success, run_farpipe, write_shard
from trained_run import (TEXT_PATH, evaluate_model, export_model, prepare_corpus, run_training,
                         train_model)


def prepare_with_license(directory, *arguments):
    return run_farpipe("prepare", TEXT_PATH, *arguments, "--vocab-size", 400, "--threads", 1,
                       "--output", directory / "corpus")


def test_table_hides_only_its_own_metadata(tmp_path):
    for name in ["part-00000", "_SUCCESS", "_posts/a.md", "code/__init__.py", "code/main.py",
                 "web/part-00000", "web/_schema", "web/_temporary/0/part-00001"]:
        (tmp_path / "text" / name).parent.mkdir(parents=True, exist_ok=True)
        (tmp_path / "text" / name).write_text(name)
    output = check_success(prepare_with_license(tmp_path, tmp_path / "text")).stdout
    assert "documents: 6;" in output and "metadata files skipped: 3" in output


@pytest.mark.parametrize("name", ["a.txt.gz", "a.jsonl.zst", "a.parquet", "a.jsonl"])
@pytest.mark.parametrize("content", [b"", bytes(9), b"version https://git-lfs.github.com/spec/v1"])
def test_file_that_contradicts_its_name_is_refused(tmp_path, name, content):
    (tmp_path / name).write_bytes(content)
    options = [] if name == "a.jsonl" else ["--skip-bad-lines"]
    result = prepare_with_license(tmp_path, tmp_path / name, *options)
    assert result.returncode == 1 and name in result.stderr


def test_trained_tokenizer_keeps_the_continuation_character(tmp_path):
    (tmp_path / "a.txt").write_text("a\U0010fffd\U0010fffdend\U0010fffd " * 1000)
    check_success(prepare_with_license(tmp_path, tmp_path / "a.txt"))
    train_model(tmp_path, "run", {"training.steps": 1, "data.validation": []})
    prompt = "a\U0010fffd\U0010fffdend\U0010fffd a"
    assert run_farpipe("generate", tmp_path / "run", "--prompt", prompt).stdout.startswith(prompt)


def test_last_json_line_may_exceed_half_of_the_limit(tmp_path):
    prepare_corpus(tmp_path)
    subprocess.run([BINARY, "prepare", TEXT_PATH, "-", "--output", tmp_path / "long", "--tokenizer",
                    tmp_path / "corpus/tokenizer.model"], check=True,
                   input=b'{"text": "a"}'.ljust(513 << 20))


def test_default_acl_does_not_expose_outputs(tmp_path):
    shutil.copy(TEXT_PATH, tmp_path / "private.txt").chmod(0o600)
    entries = [struct.pack("<HHi", tag, mode, -1) for tag, mode in [(1, 7), (4, 7), (32, 5)]]
    try:
        os.setxattr(tmp_path, "system.posix_acl_default", struct.pack("<I", 2) + b"".join(entries))
    except OSError:
        pytest.skip("the file system has no ACLs")
    check_success(prepare_with_license(tmp_path, tmp_path / "private.txt"))
    train_model(tmp_path, "run", {"training.steps": 1, "data.validation": []})
    export_model(tmp_path / "run", tmp_path / "export")
    assert {path.stat().st_mode & 0o077 for path in tmp_path.glob("corpus/*")} == {0}
    assert {path.stat().st_mode & 0o007 for path in tmp_path.glob("export/*")} == {0}


def test_interrupted_overwrite_keeps_the_corpus_tokenizer(tmp_path):
    check_success(prepare_with_license(tmp_path, "--start-token=<s>"))
    expected = {path: path.read_bytes() for path in tmp_path.glob("corpus/*")}
    # The state after the removal of the old files.
    (tmp_path / "corpus/.prepare-committed").mkdir()
    for path in expected:
        path.rename(path.parent / ".prepare-committed" / path.name)
    check_success(prepare_with_license(tmp_path, "--overwrite", "--tokenizer",
                                       tmp_path / "corpus/tokenizer.model"))
    assert {path: path.read_bytes() for path in tmp_path.glob("corpus/*")} == expected


@pytest.mark.parametrize("header, message", [
    (struct.pack("<3I", 1, 12, 1_200_012), "LitData chunk"), (bytes(1 << 17), "wider than 16 bits"),
    (b"\1\0\1\0\1\0", "wider than 16 bits")], ids=["litdata", "zeros", "shifted"])
def test_wide_tokens_after_a_header_are_refused(tmp_path, header, message):
    (tmp_path / "tokens.bin").write_bytes(header + array.array("I", range(300)).tobytes() * 1000)
    result = run_training(tmp_path, "run", {"data.train": "tokens.bin", "data.validation": []})
    assert message in result.stderr


def test_copy_of_training_file_is_no_validation_data(tmp_path):
    prepare_corpus(tmp_path)
    shutil.copy(tmp_path / "corpus/train_000000.bin", tmp_path / "sample.bin")
    assert "has the same tokens as" in run_training(tmp_path, "run", {}).stderr


@pytest.mark.parametrize("name, has_record", [
    ("tokenizer.model", True), ("tokenizer.model", False), ("record", True)])
def test_damaged_tokenizer_copy_is_repaired(tmp_path, name, has_record):
    prepare_corpus(tmp_path)
    train_model(tmp_path, "run", {"training.steps": 1})
    path = tmp_path / "run/tokenizer" / name
    if name == "record":
        reference = next(tmp_path.glob("run/inputs/tokenizer-*"))
        path = reference.with_name(reference.name.split("-")[-1])
    expected = path.read_bytes()
    path.write_bytes(expected[:999] + bytes([expected[999] ^ 1]) + expected[1000:])
    if has_record:
        export = export_model(tmp_path / "run", tmp_path / "export")
        assert ((export / "tokenizer.model").read_bytes()
                == (tmp_path / "corpus/tokenizer.model").read_bytes())
    else:
        shutil.rmtree(tmp_path / "run/inputs")  # As release 0.3.0 left it.
    train_model(tmp_path, "run", {"training.steps": 1})
    assert path.read_bytes() == expected


def test_export_keeps_the_working_directory(tmp_path, monkeypatch):
    prepare_corpus(tmp_path)
    train_model(tmp_path, "run", {"training.steps": 1})
    (tmp_path / "export").mkdir()
    monkeypatch.chdir(tmp_path / "export")
    export_model(tmp_path / "run", ".")
    assert pathlib.Path("config.json").exists() and not list(pathlib.Path().glob("*.tmp"))


def test_evaluate_uses_the_validation_data_of_its_step(tmp_path):
    prepare_corpus(tmp_path)
    expected = train_model(tmp_path, "run", {"training.steps": 2})[-1]["validation_loss"]
    check_success(run_farpipe(
        "fork", tmp_path / "run", "--fork-at=2", "--set=training.steps=3",
        f"--set=data.validation={tmp_path}/corpus/val_*.bin"))
    check_success(run_farpipe("train", tmp_path / "run.toml", "--output", tmp_path / "run"))
    assert evaluate_model(tmp_path / "run", "--step", 2)["loss"] == expected


@pytest.mark.parametrize("has_source_records", [True, False])
def test_evaluate_refuses_replaced_validation_data(tmp_path, has_source_records):
    prepare_corpus(tmp_path)
    expected = train_model(tmp_path, "run", {"training.steps": 1})[-1]["validation_loss"]
    if has_source_records:
        (tmp_path / "corpus/train_000000.bin").unlink()
    else:
        for name in ("data_sources", "inputs"):  # As release 0.2.0 left it.
            shutil.rmtree(tmp_path / "run" / name)
    assert evaluate_model(tmp_path / "run")["loss"] == expected
    write_shard(tmp_path / "sample.bin", range(257))
    result = run_farpipe("evaluate", tmp_path / "run")
    assert result.returncode == 1 and "the data has changed" in result.stderr
    assert evaluate_model(tmp_path / "run", "--data", tmp_path / "sample.bin")["loss"] != expected


def test_file_that_matches_two_patterns_is_refused(tmp_path):
    prepare_corpus(tmp_path)
    settings = {"training.steps": 1, "data.train": ["corpus/train_*.bin", "corpus/train_0*.bin"]}
    assert "train_000000.bin twice" in run_training(tmp_path, "run", settings).stderr
    # A run that has used these tokens continues, also in a directory that has only that record.
    shutil.copy(tmp_path / "corpus/train_000000.bin", tmp_path / "copy.bin")
    [expected] = train_model(tmp_path, "old",
                             {**settings, "data.train": ["corpus/train_*.bin", "copy.bin"]})
    shutil.copytree(tmp_path / "old/data_sources", tmp_path / "run/data_sources")
    assert train_model(tmp_path, "run", settings)[0]["digest"] == expected["digest"]
