"""evaluate, generate and export, and new runs that start from an export."""

import array
import json
import shutil

import pytest

from launched_run import (ENDLESS_RUN, LaunchedRun, check_success, create_workers, read_tree,
                          run_farpipe, wait_until, write_shard)
from trained_run import (UNCOMPRESSED, evaluate_model, export_model, prepare_corpus, run_training,
                         train_model)

FROZEN = {"optimizer.learning_rate": 0, "training.steps": 1}
BARE_FILE = {"data.initial_weights": "bare.safetensors"}  # Without a config.json beside it.


@pytest.fixture(scope="module")
def directory(tmp_path_factory):
    path = tmp_path_factory.mktemp("inference")
    prepare_corpus(path)
    return path


@pytest.fixture(scope="module")
def commits(directory):
    return train_model(directory, "main", {"training.update_delay": 1})


@pytest.fixture(scope="module")
def snapshot_export(directory, commits):
    path = export_model(directory / "main", directory / "snapshot", "--step", 30)
    shutil.copy(path / "model.safetensors", directory / "bare.safetensors")
    return path


def check_error(result, expected_text):
    assert result.returncode == 1
    assert expected_text in result.stderr


def test_evaluate_reproduces_the_committed_validation_loss(directory, commits):
    for step, arguments in [(40, []), (25, ["--step", 25])]:
        result = evaluate_model(directory / "main", *arguments)
        commit = commits[step - 1]
        assert (result["digest"], result["loss"]) == (commit["digest"], commit["validation_loss"])
    result = evaluate_model(directory / "main/state", "--data", directory / "sample.bin")
    assert result["loss"] == commits[-1]["validation_loss"]


def test_export_is_no_more_readable_than_the_checkpoints(snapshot_export):
    assert {path.stat().st_mode & 0o007
            for path in [snapshot_export, *snapshot_export.iterdir()]} == {0}


def test_errors_name_what_is_available(directory, commits, tmp_path):
    check_error(run_farpipe("evaluate", directory / "main", "--step", 3),
                "[5, 10, 20, 25, 30, 35, 39, 40]")
    check_error(run_farpipe("evaluate", directory / "main/state"), "--data")
    state_copy = shutil.copytree(directory / "main/state", tmp_path / "state")
    check_error(run_farpipe("generate", state_copy), "--tokenizer")
    check_error(run_farpipe("generate", directory / "main", "--temperature", "nan"), "temperature")
    check_error(run_farpipe("evaluate", directory / "corpus"), "neither the output directory")


def test_damaged_checkpoint_is_taken_from_another_copy(directory, commits, tmp_path):
    copy = shutil.copytree(directory / "main", tmp_path / "copy")
    path = min(copy.glob("state/runs/*/checkpoints/*40-*"))
    path.write_bytes(path.read_bytes()[:-8] + b"damaged!")
    assert evaluate_model(copy, directory / "main")["step"] == 40
    assert evaluate_model(copy, "--step", 39)["step"] == 39
    for arguments in [[], ["--step", 40]]:
        check_error(run_farpipe("evaluate", copy, *arguments), "no intact checkpoint of stage 0")


@pytest.mark.parametrize("deleted_pattern", ["*0[34][09]-*", "*040-*"])
def test_export_refuses_a_step_older_than_the_commit_log(directory, commits, tmp_path,
                                                         deleted_pattern):
    """One directory is stale; the other has the whole log, but lacks the newest states."""
    stale = shutil.copytree(directory / "main/state", tmp_path / "stale")
    for name in ["commits", "commit_copies"]:
        shutil.rmtree(*stale.glob(f"runs/*/{name}"))
    current = shutil.copytree(directory / "main/state", tmp_path / "current")
    for path in tmp_path.glob(f"*/runs/*/checkpoints/{deleted_pattern}"):
        path.unlink()
    output_directory = tmp_path / "export"
    check_error(run_farpipe("export", stale, current, "--output", output_directory),
                "cannot load step 40, the newest in the commit logs")
    assert not output_directory.exists()
    check_success(run_farpipe("export", stale, current, "--step", 35, "--output", output_directory))


def test_generate_depends_only_on_its_arguments(directory, commits, monkeypatch):
    prompt = "// \u4f60\u597d {} %s"

    def generate(*arguments):
        return check_success(run_farpipe("generate", directory / "main", "--prompt", prompt,
                                         "--max-tokens", 50, *arguments)).stdout

    text = generate("--threads", 1)
    assert text.startswith(prompt) and len(text) > len(prompt) + 1
    assert generate("--threads", 3) == text
    assert generate("--seed", 2) != text
    assert generate("--top-k", 1) == generate("--temperature", 0)
    monkeypatch.setenv("FARPIPE_ISA", "avx2")
    assert generate() == text


@pytest.mark.parametrize("precision", ["bf16", "int8"])
def test_evaluate_and_generate_with_every_architecture_feature(directory, precision):
    end_token = 3 + 0x05  # The byte tokens follow <unk>, <s> and </s>.
    # Without prepare's header, which names </s> as the end of a document.
    shard = min(directory.glob("corpus/train_*.bin")).read_bytes()[1024:]
    write_shard(directory / "plain.bin", array.array("H", shard))
    settings = {"data.train": "plain.bin",
                "training.precision": precision, "model.num_key_value_heads": 1,
                "model.head_dim": 24, "model.qk_norm": True, "model.attention_bias": True,
                "model.rope_scaling.factor": 4, "training.z_loss": 1e-3,
                "training.end_of_document_token": end_token}
    for masks_documents in [False, True]:
        name = f"{precision}_{masks_documents}"
        records = train_model(directory, name,
                              {**settings, "training.mask_documents": masks_documents})
        assert evaluate_model(directory / name)["loss"] == records[-1]["validation_loss"]
        # The prompts have equally many tokens, so equal logits give equal samples.
        prompts = ["\x01\x01\x01\x05The", "\x02\x03\x04\x05The"]
        continuations = [
            check_success(run_farpipe(
                "generate", directory / name, "--prompt", prompt, "--top-k", 0, "--temperature", 2,
                "--tokenizer", directory / "corpus/tokenizer.model")).stdout.removeprefix(prompt)
            for prompt in prompts]
        assert (continuations[0] == continuations[1]) == masks_documents


def test_export_never_overwrites(directory, snapshot_export):
    files = read_tree(snapshot_export)
    check_error(run_farpipe("export", directory / "main", "--output", snapshot_export), "exists")
    assert read_tree(snapshot_export) == files


def test_new_run_starts_from_a_retained_commit(directory, commits, snapshot_export):
    settings = {"data.initial_weights": "snapshot", "training.seed": 5, **FROZEN}
    loss = train_model(directory, "continued", settings)[0]["validation_loss"]
    assert loss == pytest.approx(commits[29]["validation_loss"], rel=0.01)

    export_model(directory / "main", directory / "final")
    check_error(run_training(directory, "continued", {**settings, "data.initial_weights": "final"}),
                "initial_weights")
    train_model(directory, "resplit", {**settings, **UNCOMPRESSED, "model.layers_per_stage": [3]})


@pytest.mark.parametrize("settings, expected_text", [
    ({"model.intermediate_size": 48}, "intermediate_size = 40, but this run's model has 48"),
    ({"model.layers_per_stage": [2, 2]}, "model.layers_per_stage adds up to 4"),
    ({"model.layers_per_stage": [1, 1]}, "num_hidden_layers = 3"),
    ({**BARE_FILE, "model.intermediate_size": 48}, "gate_proj.weight has shape [40, 32]"),
    ({**BARE_FILE, "model.layers_per_stage": [2, 2]}, "layers.3.input_layernorm.weight is missing"),
    ({**BARE_FILE, "model.layers_per_stage": [1, 1]}, "layers.2.input_layernorm.weight is not"),
    ({"model.num_attention_heads": 4}, "num_attention_heads = 2"),
    ({"data.initial_weights": "sample.bin"}, "not a safetensors file"),
    ({"data.initial_weights": "main"}, "farpipe export"),
])
def test_mismatched_initial_weights_are_refused(directory, snapshot_export, settings,
                                                expected_text):
    result = run_training(directory, "refused", {"data.initial_weights": "snapshot", **settings})
    check_error(result, expected_text)
    assert not (directory / "refused").exists()


def test_export_from_running_workers_equals_export_from_their_disks(tmp_path):
    run = LaunchedRun(tmp_path)
    run.configure(create_workers([2, 1, 2]), {**ENDLESS_RUN, "checkpoint.keep_snapshots": 1000})
    try:
        # The snapshot of step 10 remains if later steps are deleted while they are being listed.
        run.wait_for_step(10, run.start_launch())
        address = (run.get_worker_directory("s1a") / "address").read_text().strip()
        secret_arguments = ["--secret-file", run.output_directory / "secret"]
        wait_until(lambda: len(json.loads(check_success(run_farpipe(
            "status", address, "--json", *secret_arguments)).stdout)["workers"]) == 5,
            "s1a knows every worker")
        export_model(address, tmp_path / "remote", "--step", 5, *secret_arguments)
        export_model(run.output_directory, tmp_path / "local", "--step", 5)
        assert evaluate_model(run.output_directory)["step"] >= 10
    finally:
        run.kill_processes()
    for name in ["model.safetensors", "config.json"]:
        assert (tmp_path / "remote" / name).read_bytes() == (tmp_path / "local" / name).read_bytes()
