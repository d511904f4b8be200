"""Gives `farpipe prepare` the same documents in each form in which corpora are stored."""

import gzip
import json
import os
import pathlib
import resource
import shutil
import subprocess
import sys

import pytest

from launched_run import BINARY, TIMEOUT_SECONDS, check_success, run_farpipe
from trained_run import PEER_PYTHON, TEXT_PATH, requires_transformers

DOCUMENTS = pathlib.Path(TEXT_PATH).read_text().split("\n\n")
LINES = [json.dumps({"id": index, "text": text}).encode() + b"\n"
         for index, text in enumerate(DOCUMENTS)]
CONTENT = b"".join(LINES)


def compress_with_zstd(content):
    return subprocess.run(["zstd", "--stdout"], input=content, capture_output=True,
                          check=True).stdout


def run_prepare(output_directory, *arguments, stdin=b"", python=PEER_PYTHON, **options):
    if "--tokenizer" not in arguments:
        arguments += ("--vocab-size", 300)
    result = subprocess.run(
        [BINARY, "prepare", *map(str, arguments), "--output", output_directory, "--threads", "2"],
        input=stdin, capture_output=True, timeout=TIMEOUT_SECONDS,
        env={**os.environ, "FARPIPE_PYTHON": python or ""}, **options)
    result.stdout, result.stderr = result.stdout.decode(), result.stderr.decode()
    return result


def read_corpus(directory):
    return {path.name: path.read_bytes() for path in directory.iterdir() if path.is_file()}


def check_refusal(result, output_directory, message):
    assert result.returncode == 1 and message in result.stderr, result.stderr
    assert not output_directory.exists()


@pytest.fixture(scope="module")
def reference(tmp_path_factory):
    directory = tmp_path_factory.mktemp("reference")
    (directory / "input.jsonl").write_bytes(CONTENT)
    check_success(run_prepare(directory / "corpus", directory / "input.jsonl"))
    return directory / "corpus"


@pytest.mark.parametrize("name", ["part-00000", "input.txt", "-"])
@pytest.mark.parametrize("compress", [bytes, gzip.compress, compress_with_zstd])
def test_json_lines_are_recognized_by_content(tmp_path, reference, name, compress):
    content = compress(CONTENT[:1000]) + compress(b"") + compress(CONTENT[1000:])
    (tmp_path / name).write_bytes(content)
    path = name if name == "-" else tmp_path / name
    for index, arguments in enumerate([(), ("--tokenizer", reference / "tokenizer.model")]):
        check_success(run_prepare(tmp_path / f"corpus{index}", path, *arguments, stdin=content))
        assert read_corpus(tmp_path / f"corpus{index}") == read_corpus(reference)


def test_directory_is_read_in_order_without_hidden_files_or_the_output(tmp_path, reference):
    for name, content in {"a/2.jsonl.gz": gzip.compress(b"".join(LINES[1:50])),
                          "_a/1.txt": DOCUMENTS[0].encode(), "b": b"".join(LINES[50:]),
                          "_SUCCESS": b"", ".b.crc": b"\0\1", ".git/HEAD": b"main"}.items():
        (tmp_path / name).parent.mkdir(exist_ok=True)
        (tmp_path / name).write_bytes(content)
    for _ in range(2):
        check_success(run_prepare(tmp_path / "corpus", tmp_path, "--overwrite"))
        assert read_corpus(tmp_path / "corpus") == read_corpus(reference)


@pytest.mark.parametrize("compress", [gzip.compress, compress_with_zstd])
def test_damaged_compressed_file_is_refused(tmp_path, compress):
    content = compress(CONTENT)
    for damaged in [content[:-1], content[:500], content + b"more text", content[:-4] + b"1234"]:
        (tmp_path / "input").write_bytes(damaged)
        result = run_prepare(tmp_path / "corpus", tmp_path / "input", "--skip-bad-lines")
        check_refusal(result, tmp_path / "corpus", f"cannot decompress {tmp_path / 'input'}")


def test_zeros_after_gzip_members_are_padding(tmp_path, reference):
    content = gzip.compress(CONTENT[:1000]) + bytes(3) + gzip.compress(CONTENT[1000:])
    content += bytes(300_000)
    assert gzip.decompress(content) == CONTENT
    check_success(run_prepare(tmp_path / "corpus", "-", stdin=content))
    assert read_corpus(tmp_path / "corpus") == read_corpus(reference)
    check_refusal(run_prepare(tmp_path / "other", "-", stdin=content + b"more text"),
                  tmp_path / "other", "cannot decompress")


@pytest.mark.parametrize("value", [
    "NaN", "[Infinity,-Infinity]", "-1e999", "9" * 400, r'"\ud83d \ude00\\"',
    '{"text": "inner"}', "[" * 500 + "]" * 500], ids=range(7))
def test_unused_json_field_may_hold_whatever_python_reads(tmp_path, reference, value):
    lines = [f'{{"text": 1, "before": {value}, "text": {json.dumps(text)}, "after": {value}}}\n'
             for text in DOCUMENTS]
    assert [json.loads(line)["text"] for line in lines] == DOCUMENTS
    check_success(run_prepare(tmp_path / "corpus", "-", stdin="".join(lines).encode()))
    assert read_corpus(tmp_path / "corpus") == read_corpus(reference)


def test_unpaired_surrogate_becomes_the_replacement_character(tmp_path):
    for name, text in [("cut", "\ud83d"), ("replaced", "\ufffd")]:
        record = {"score": float("nan"), "text": f'NaN "\\ud83d \U0001f600 {text}'}
        content = CONTENT + json.dumps(record).encode()
        check_success(run_prepare(tmp_path / name, "-", stdin=content))
    assert read_corpus(tmp_path / "cut") == read_corpus(tmp_path / "replaced")


def test_unused_json_field_is_not_held_as_values(tmp_path, reference):
    limit_bytes = 400 << 20
    line = LINES[0][:-2] + b', "spans": [' + b"[]," * (20 << 20) + b"1]}\n"
    check_success(run_prepare(
        tmp_path / "corpus", "-", "--tokenizer", reference / "tokenizer.model",
        stdin=b"".join([line, *LINES[1:]]),
        preexec_fn=lambda: resource.setrlimit(resource.RLIMIT_DATA, (limit_bytes, limit_bytes))))
    assert read_corpus(tmp_path / "corpus") == read_corpus(reference)


@pytest.mark.parametrize("directory_mode, file_mode, expected_mode", [
    (0o755, 0o644, 0o644), (0o755, 0o640, 0o640), (0o755, 0o600, 0o600), (0o700, 0o644, 0o600)])
def test_corpus_is_no_more_readable_than_its_input(tmp_path, directory_mode, file_mode,
                                                   expected_mode):
    path = tmp_path / "inputs/input.jsonl"
    path.parent.mkdir()
    path.write_bytes(CONTENT)
    path.chmod(file_mode)
    path.parent.chmod(directory_mode)
    check_success(run_prepare(tmp_path / "corpus", TEXT_PATH, path, umask=0o022))
    assert {path.stat().st_mode & 0o777 for path in tmp_path.glob("corpus/*")} == {expected_mode}


def test_bad_lines_are_skipped_and_counted_on_request(tmp_path, reference):
    bad_lines = [b'{"text": "cut\n', b'{"text": null}\n', b'{"text": "\xff"}\n', b"[]\n",
                 b'{"text": "a"}\0b\n', b'{"text": "a", "score": nan}\n'] * 2
    (tmp_path / "input.jsonl").write_bytes(b"".join(LINES[:5] + bad_lines + LINES[5:]))
    (tmp_path / "wide.txt").write_bytes("two\nlines".encode("utf-16"))
    (tmp_path / "latin1.txt").write_bytes(b"caf\xe9\n")
    paths = sorted(tmp_path.iterdir())
    check_refusal(run_prepare(tmp_path / "corpus", *paths), tmp_path / "corpus", "input.jsonl:6:")
    result = check_success(run_prepare(tmp_path / "corpus", *paths, "--skip-bad-lines"))
    assert "bad lines skipped: 14\n" in result.stdout
    assert result.stderr.count("skipped ") == 10 and "input.jsonl:15:" in result.stderr
    assert read_corpus(tmp_path / "corpus") == read_corpus(reference)


def test_json_that_is_not_json_lines_is_text_only_on_request(tmp_path):
    path = tmp_path / "export"
    path.write_text(json.dumps([{"text": text} for text in DOCUMENTS], indent=2))
    check_refusal(run_prepare(tmp_path / "corpus", path), tmp_path / "corpus", "--format")
    result = check_success(run_prepare(tmp_path / "corpus", path, "--format", "text"))
    assert "documents: 1;" in result.stdout


def test_tokenizer_library_of_another_release_is_named(tmp_path):
    library_name = "libfarpipe_tokenizer.so"
    library = (pathlib.Path(BINARY).parent / library_name).read_bytes()
    (tmp_path / library_name).write_bytes(
        library.replace(b"farpipe_tokenizer_0", b"farpipe_tokenizer_x"))
    result = subprocess.run([shutil.copy(BINARY, tmp_path), "prepare", TEXT_PATH, "--vocab-size",
                             "300", "--output", tmp_path / "corpus"], capture_output=True,
                            text=True, env={**os.environ, "LD_LIBRARY_PATH": str(tmp_path)})
    check_refusal(result, tmp_path / "corpus", "from another release of farpipe")


def test_missing_python_or_library_is_named(tmp_path):
    (tmp_path / "input.parquet").write_bytes(b"PAR1\x15")
    result = run_prepare(tmp_path / "corpus", tmp_path / "input.parquet", python="/absent/python")
    check_refusal(result, tmp_path / "corpus", "cannot start /absent/python")
    result = run_prepare(tmp_path / "corpus", tmp_path / "input.parquet", python="/bin/true")
    check_refusal(result, tmp_path / "corpus", "the Python process has exited")


def test_python_ignores_the_working_directory_and_printed_text(tmp_path):
    (tmp_path / "input.parquet").write_bytes(b"PAR1\x15")
    (tmp_path / "pyarrow.py").write_text("open('imported', 'w')")
    wrapper = tmp_path / "wrapper"
    wrapper.write_text(f'#!/bin/sh\necho environment activated\nexec {sys.executable} "$@"\n')
    wrapper.chmod(0o700)
    result = run_prepare(tmp_path / "corpus", "input.parquet", python=wrapper, cwd=tmp_path)
    check_refusal(result, tmp_path / "corpus", "environment activated")
    assert "cannot read input.parquet" in result.stderr and "has exited" not in result.stderr
    assert not (tmp_path / "imported").exists()


@requires_transformers
def test_parquet_column_gives_the_same_corpus(tmp_path, reference):
    source = """import json, sys, pyarrow.parquet
table = pyarrow.table({"id": range(1000), "body": json.load(sys.stdin)})
pyarrow.parquet.write_table(table, sys.argv[1], row_group_size=70, compression="zstd")"""
    path = tmp_path / "part-0"
    texts = ["", None, *DOCUMENTS, *[""] * 1000][:1000]
    subprocess.run([PEER_PYTHON, "-c", source, path], input=json.dumps(texts).encode(), check=True)
    output = tmp_path / "corpus"
    check_refusal(run_prepare(output, path), output, 'no column "text", only [\'id\', \'body\']')
    check_refusal(run_prepare(output, path, "--text-field", "id"), output, "has type int64")
    check_refusal(run_prepare(output, path, "--text-field", "body"), output, "part-0: row 2:")
    check_success(run_prepare(output, path, "--text-field", "body", "--skip-bad-lines"))
    assert read_corpus(output) == read_corpus(reference)


@requires_transformers
def test_parquet_directory_is_read_without_its_metadata(tmp_path, reference):
    source = """import json, pathlib, sys, pyarrow.parquet
root, texts = pathlib.Path(sys.argv[1]), json.load(sys.stdin)
for group, rows in enumerate([texts[:50], texts[50:]]):
    (root / f"group={group}").mkdir(parents=True)
    table = pyarrow.table({"text": rows})
    pyarrow.parquet.write_table(table, root / f"group={group}/data.parquet")
pyarrow.parquet.write_table(pyarrow.table({"text": []}), root / "empty.parquet")
pyarrow.parquet.write_metadata(table.schema, root / "_common_metadata")
(root / "_temporary").mkdir()
(root / "_temporary/0.json").write_text('{"add": {}}')"""
    subprocess.run([PEER_PYTHON, "-c", source, tmp_path / "table"],
                   input=json.dumps(DOCUMENTS).encode(), check=True)
    check_success(run_prepare(tmp_path / "corpus", tmp_path / "table"))
    assert read_corpus(tmp_path / "corpus") == read_corpus(reference)


def test_second_prepare_into_one_directory_is_refused(tmp_path, reference):
    with subprocess.Popen([BINARY, "prepare", "-", "--tokenizer", reference / "tokenizer.model",
                           "--output", tmp_path], stdin=subprocess.PIPE) as first:
        first.stdin.write(CONTENT + b"\n" * (1 << 21))  # More than a pipe holds.
        first.stdin.flush()
        result = run_farpipe("prepare", TEXT_PATH, "--vocab-size", 300, "--output", tmp_path)
        assert "another `farpipe prepare` is writing" in result.stderr
    assert read_corpus(tmp_path) == read_corpus(reference)
