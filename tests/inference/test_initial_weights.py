"""A run uses its initial weights whole and as they were hashed, or refuses them."""

import json
import pathlib
import shutil
import signal

import pytest

from launched_run import LaunchedRun, read_json_lines, wait_until, write_secret
from trained_run import (call_client, export_model, prepare_corpus, requires_transformers,
                         run_training, train_model)

SUBSPACE = {"compression.ratio": 4, "compression.rank": 12, "compression.bits": 8,
            "model.layers_per_stage": [1, 1]}
TUNING = {**SUBSPACE, "compression.rank": None, "compression.bits": None, "training.steps": 1,
          "compression.quantizer": None, "optimizer.learning_rate": 0,
          "data.initial_weights": "export"}


@pytest.fixture(scope="module")
def directory(tmp_path_factory):
    path = tmp_path_factory.mktemp("weights")
    prepare_corpus(path)
    train_model(path, "run", SUBSPACE)
    export_model(path / "run", path / "export")
    return path


@pytest.mark.parametrize("ratio", [1, 1.5])
def test_trained_subspaces_keep_their_ranks(directory, ratio):
    commits = train_model(directory, f"run{ratio}", {**TUNING, "compression.ratio": ratio})
    export = export_model(directory / f"run{ratio}", directory / f"export{ratio}")
    [boundary] = json.loads((export / "config.json").read_text())["boundaries"]
    assert boundary["rank"] == 12
    expected = read_json_lines(directory / "run/commits.jsonl")[-1]["validation_loss"]
    assert commits[0]["validation_loss"] == pytest.approx(expected, rel=0.005)


@pytest.mark.parametrize("key, value", [
    ("compression.rank", 8), ("compression.anchor_rank", 4), ("compression.anchors", False),
    ("compression.standard_model", True), ("model.layers_per_stage", [2])])
def test_settings_that_discard_trained_tensors_are_refused(directory, key, value):
    result = run_training(directory, key, {**TUNING, "compression.ratio": 1.5, key: value})
    assert result.returncode == 1 and "data.initial_weights: " in result.stderr


@requires_transformers
def test_gradient_checkpointing_keeps_the_gradients_of_an_export(directory, monkeypatch):
    monkeypatch.setenv("HF_MODULES_CACHE", str(directory / "modules"))
    assert max(call_client("chat_client.py", [
        ["compute_checkpointing_error", directory / "export", is_reentrant]
        for is_reentrant in [False, True]])) < 1e-5


def test_config_names_the_weight_file(directory):
    renamed = shutil.copytree(directory / "export", directory / "renamed")
    shutil.copy(renamed / "model.safetensors", renamed / "averaged.safetensors")
    overwrite_tensors(renamed / "model.safetensors")
    config = json.loads((renamed / "config.json").read_text())
    config["transformers_weights"] = "averaged.safetensors"
    (renamed / "config.json").write_text(json.dumps(config))
    digests = {train_model(directory, f"from_{name}",
                           {**TUNING, **SUBSPACE, "data.initial_weights": name})[0]["digest"]
               for name in ["export", "renamed"]}
    assert len(digests) == 1


def overwrite_tensors(path):
    content = path.read_bytes()
    header = content[:8 + int.from_bytes(content[:8], "little")]
    path.write_bytes(header.ljust(len(content), b"\0"))


def has_socket(pid):
    return any(path.is_socket() for path in pathlib.Path(f"/proc/{pid}/fd").iterdir())


def truncate_file(path):
    path.write_bytes(b"")


@pytest.mark.parametrize("change_file, message", [
    (overwrite_tensors, "changed after the run started"), (truncate_file, "is truncated")])
def test_weights_that_change_after_the_start_never_commit(directory, tmp_path, change_file,
                                                          message):
    write_secret(tmp_path / "secret")
    weights = shutil.copytree(directory / "export", tmp_path / "weights")
    run = LaunchedRun(tmp_path)
    run.configure([], {**SUBSPACE, "model.vocab_size": 400})

    def start_worker(stage, weights_path, *arguments):
        return run.start_process(
            ["worker", run.config_path, "--name", f"w{stage}", "--stage", stage, "--site", "east",
             "--state-dir", tmp_path / f"w{stage}", "--listen", "127.0.0.1:0", "--threads", 1,
             "--secret-file", tmp_path / "secret", f"--set=data.initial_weights={weights_path}",
             *arguments], tmp_path / f"w{stage}.log")

    try:
        first = start_worker(0, directory / "export")
        wait_until((tmp_path / "w0/address").exists, "the first worker listens")
        first.send_signal(signal.SIGSTOP)
        second = start_worker(1, weights, "--join", (tmp_path / "w0/address").read_text().strip())
        wait_until(lambda: has_socket(second.pid), "the second worker has hashed the weights")
        change_file(weights / "model.safetensors")
        first.send_signal(signal.SIGCONT)
        wait_until(lambda: second.poll() is not None, "the second worker exits")
        assert second.returncode == 1 and message in (tmp_path / "w1.log").read_text()
        assert not read_json_lines(tmp_path / "w0/commits.jsonl")
    finally:
        run.kill_processes()
