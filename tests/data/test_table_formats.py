"""`prepare` refuses tables whose transaction log says which files are current."""

import shutil
import subprocess

import pytest

from launched_run import BINARY, check_success
from trained_run import TEXT_PATH

MARKERS = [("Delta Lake", "_delta_log/00000000000000000000.json"),
           ("Hudi", ".hoodie/hoodie.properties"),
           ("Iceberg", "metadata/v1.metadata.json"),
           ("Iceberg", "metadata/00002-7f3a-41c9.gz.metadata.json"),
           ("Paimon", "snapshot/snapshot-1"),
           ("Spark streaming", "_spark_metadata/0"),
           ("Databricks", "_committed_4711"),
           ("Databricks", "_started_4711")]


def create_table(directory, marker):
    """Its only part is text, because the refusal precedes reading."""
    table = directory / "lake/table"
    (table / marker).parent.mkdir(parents=True)
    (table / marker).write_text('{"text": "table metadata"}')
    (table / "data/day=1").mkdir(parents=True)
    shutil.copy(TEXT_PATH, table / "data/day=1/part-00000")
    return table


def run_prepare(working_directory, path, output_directory):
    return subprocess.run([BINARY, "prepare", path, "--vocab-size=300", "--threads=1", "--output",
                           output_directory], cwd=working_directory, capture_output=True, text=True)


@pytest.mark.parametrize("format_name, marker", MARKERS)
def test_table_is_refused_under_every_name(tmp_path, format_name, marker):
    table = create_table(tmp_path, marker)
    partition = table / "data/day=1"
    (tmp_path / "links").mkdir()
    (tmp_path / "links/part").symlink_to(partition / "part-00000")
    (tmp_path / "partition").symlink_to(partition)
    for path in [table, table.parent, partition, "part-00000", ".", tmp_path / "links",
                 tmp_path / "partition"]:
        result = run_prepare(partition, path, tmp_path / "corpus")
        assert result.returncode == 1 and f"{format_name} table {table}," in result.stderr, path
    assert not (tmp_path / "corpus").exists()


def test_table_of_links_is_refused(tmp_path):
    part = create_table(tmp_path, MARKERS[0][1]) / "data/day=1/part-00000"
    part.symlink_to(part.rename(tmp_path / "blob"))
    assert "Delta Lake" in run_prepare(tmp_path, part, tmp_path / "corpus").stderr


def test_other_metadata_and_files_beside_a_table_are_read(tmp_path):
    table = create_table(tmp_path, "metadata/report.txt.metadata.json")
    (table / "lost+found").mkdir()
    (table / "lost+found/#12").write_bytes(b"\xff")
    (table.parent / "other/_delta_log").mkdir(parents=True)
    assert "documents: 2;" in check_success(run_prepare(tmp_path, table, "corpus")).stdout
