"""Trains on a pattern that spans several corpora, of which `prepare` has installed one in part."""

import pytest
from launched_run import DEFAULT_SETTINGS, check_success, read_json_lines, run_farpipe, write_toml

TEXT_PATHS = ["/usr/share/common-licenses/GPL-2", "/usr/share/common-licenses/GPL-3"]


def train_step(directory, name, pattern):
    write_toml(directory / "run.toml", {
        **DEFAULT_SETTINGS, "model.vocab_size": 400, "training.steps": 1, "data.train": pattern,
        "data.validation": "corpora/first/val_*.bin"})
    return run_farpipe("train", directory / "run.toml", "--output", directory / name,
                       "--threads", 1)


@pytest.mark.parametrize("action", ["kill", "errno 5"])
def test_wildcard_directory_refuses_a_partly_installed_corpus(tmp_path, faults, action):
    check_success(run_farpipe("prepare", TEXT_PATHS[0], "--vocab-size", 400,
                              "--output", tmp_path / "corpora/first"))
    arguments = ["prepare", TEXT_PATHS[1], "--output", tmp_path / "corpora/second", "--overwrite",
                 "--tokenizer", tmp_path / "corpora/first/tokenizer.model", "--shard-tokens", 5000]
    check_success(run_farpipe(*arguments))
    check_success(train_step(tmp_path, "complete", "corpora/*/train_*.bin"))

    # Interrupts the move of the first file into the corpus directory.
    faults.set_rules(f"rename corpora/second/t {action}")
    assert run_farpipe(*arguments).returncode != 0
    faults.set_rules()
    assert "has not finished" in train_step(tmp_path, "named", "corpora/second/train_*.bin").stderr

    result = train_step(tmp_path, "interrupted", "corpora/*/train_*.bin")
    digests = [[commit["digest"] for commit in read_json_lines(tmp_path / name / "commits.jsonl")]
               for name in ["complete", "interrupted"]]
    assert result.returncode == 1 or digests[0] == digests[1]
