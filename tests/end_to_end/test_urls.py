"""No command takes a URL for a local path."""

import re
import subprocess

import pytest

from launched_run import BINARY, check_success, create_workers, read_tree, run_farpipe
from trained_run import TEXT_PATH

URL = "s3://bucket/key"
TEXT_OPTIONS = {"--prompt", "--start-token", "--end-token", "--text-field", "--set"}
# These use an s3:// URL. None stands for the positional argument.
S3_ARGUMENTS = {("evaluate", "--data"), ("evaluate", None), ("export", None), ("fork", None),
                ("generate", None)}


def select_refused_url(command, option=None):
    return "gs://bucket/key" if (command, option) in S3_ARGUMENTS else URL


def run_in_directory(directory, *arguments):
    return subprocess.run([BINARY, *map(str, arguments)], cwd=directory, capture_output=True,
                          text=True)


def test_every_option_and_positional_argument_refuses_a_url(tmp_path):
    commands = re.findall(r"^  (\w+) ", run_farpipe("--help").stdout, re.MULTILINE)
    assert {"prepare", "train", "export"} <= set(commands)
    for command in commands:
        usage = run_farpipe(command, "--help").stdout
        options = re.findall(r"^  (--[a-z-]+) (?!Excludes|Needs)[A-Z]", usage, re.MULTILINE)
        for option in set(options) - TEXT_OPTIONS:
            result = run_in_directory(tmp_path, command, option,
                                      select_refused_url(command, option))
            assert result.returncode == 1 and f"{option} is a URL" in result.stderr, command
        if command != "throttle":  # Its arguments belong to another program.
            result = run_in_directory(tmp_path, command, select_refused_url(command))
            assert "is a URL" in result.stderr, command
    assert not list(tmp_path.iterdir())


@pytest.mark.parametrize("url", [URL, "S3://bucket", "gs://bucket/", "file:///result", "dbfs:/a",
                                 "s3:/bucket/key", "git+ssh://host/a", "simplecache::s3://bucket"])
def test_every_scheme_is_refused_before_anything_is_written(tmp_path, url):
    result = run_in_directory(tmp_path, "prepare", TEXT_PATH, "--vocab-size=300", f"--output={url}")
    assert result.returncode == 1 and "--output is a URL" in result.stderr
    assert not list(tmp_path.iterdir())


@pytest.mark.parametrize("url", ["gs://bucket/key", "s3:/bucket/key", "S3://bucket/key"])
@pytest.mark.parametrize("name", ["data.train", "data.validation", "data.initial_weights",
                                  "checkpoint.archive"])
def test_settings_refuse_every_url_but_that_of_a_bucket(run, name, url):
    run.configure(create_workers([1, 1, 1]))
    results = [run_farpipe("plan", run.config_path, f"--set={name}={url}")]
    run.configure(create_workers([1, 1, 1]), {name: url})
    files = read_tree(run.directory)
    results.append(run_farpipe("train", run.config_path, "--output", run.directory / "result"))
    assert all(f"{name} is a URL" in result.stderr for result in results)
    assert read_tree(run.directory) == files


def test_local_paths_and_text_may_look_like_a_url(tmp_path):
    for path in ["./s3:/corpus", "run:1/corpus"]:
        check_success(run_in_directory(tmp_path, "prepare", TEXT_PATH, "--vocab-size=300",
                                       "--threads=1", "--output", path, "--text-field", URL))
    assert "URL" not in run_in_directory(tmp_path, "generate", "absent", "--prompt", URL).stderr
