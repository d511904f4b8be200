"""`prepare` reads all of its input once, or names what it cannot read."""

import bz2
import json
import lzma
import subprocess

import pytest

from launched_run import check_success, run_farpipe
from trained_run import PEER_PYTHON, TEXT_PATH, requires_transformers

DOCUMENTS = [f"Document {index} has some words." for index in range(300)]
PARQUET_WRITER = """
import json, sys, pyarrow.parquet
pyarrow.parquet.write_table(pyarrow.table({"text": json.load(sys.stdin)}), sys.argv[1],
                            row_group_size=100)
"""


def encode_json_lines(documents):
    return "".join(json.dumps({"text": text}) + "\n" for text in documents).encode()


def write_parquet(path, documents):
    subprocess.run([PEER_PYTHON, "-c", PARQUET_WRITER, path], input=json.dumps(documents),
                   text=True, check=True)
    return path


def run_prepare(output_directory, *arguments):
    return run_farpipe("prepare", *arguments, "--vocab-size", 400, "--threads", 1,
                       "--output", output_directory)


def prepare_files(output_directory, *arguments):
    check_success(run_prepare(output_directory, *arguments))
    return {path.name: path.read_bytes() for path in output_directory.glob("*.*")}


@pytest.fixture
def expected_files(tmp_path):
    (tmp_path / "plain.jsonl").write_bytes(encode_json_lines(DOCUMENTS))
    return prepare_files(tmp_path / "expected", tmp_path / "plain.jsonl")


@pytest.mark.parametrize("name, edit", [
    ("a.jsonl.xz", lambda content: lzma.compress(content)[:-100]),
    ("a.jsonl.xz", lambda content: b"\0" + lzma.compress(content)[1:]),
    ("a.txt.bz2", lambda content: b""),
    ("a", lzma.compress),
    ("a", lambda content: bz2.compress(content, 1))])
def test_unreadable_archive_is_no_bad_line(tmp_path, name, edit):
    (tmp_path / name).write_bytes(edit(encode_json_lines(DOCUMENTS)))
    result = run_prepare(tmp_path / "corpus", TEXT_PATH, tmp_path / name, "--skip-bad-lines")
    assert result.returncode == 1 and f"{tmp_path / name} " in result.stderr


def test_byte_order_mark_of_a_field_is_dropped(tmp_path, expected_files):
    path = tmp_path / "marked.jsonl"
    path.write_bytes(encode_json_lines("\ufeff" + text for text in ["", *DOCUMENTS]))
    assert prepare_files(tmp_path / "corpus", path) == expected_files


@pytest.mark.parametrize("pattern", ["input", "input/*"])
def test_linked_input_is_read_once(tmp_path, expected_files, pattern):
    (tmp_path / "input/2024").mkdir(parents=True)
    (tmp_path / "plain.jsonl").rename(tmp_path / "input/2024/a.jsonl")
    (tmp_path / "input/latest").symlink_to("2024")
    (tmp_path / "input/0").symlink_to("2024/a.jsonl")
    assert prepare_files(tmp_path / "corpus", *sorted(tmp_path.glob(pattern))) == expected_files


@requires_transformers
@pytest.mark.parametrize("encoded_count", [b"\xd8\x04", b"\x00", b"\x02", b"\xd8\x08"],
                         ids=["300", "0", "1", "556"])
def test_every_parquet_row_group_is_read(tmp_path, monkeypatch, expected_files, encoded_count):
    """The first count is the correct one, 300, in Thrift's encoding."""
    monkeypatch.setenv("FARPIPE_PYTHON", PEER_PYTHON)
    path = write_parquet(tmp_path / "a.parquet", ["\ufeff" + text for text in DOCUMENTS])
    content = path.read_bytes()
    offset = len(content) - 8 - int.from_bytes(content[-8:-4], "little")
    before, after = content[offset:-8].split(b"\x16\xd8\x04\x19")
    footer = before + b"\x16" + encoded_count + b"\x19" + after
    path.write_bytes(content[:offset] + footer + len(footer).to_bytes(4, "little") + b"PAR1")
    assert prepare_files(tmp_path / "corpus", path) == expected_files
