"""Trains on token files that mark the answers of chats."""

import json
import struct

import pytest

from launched_run import (check_success, create_fault, create_workers, generate_tokens,
                          read_json_lines, remove_times, run_farpipe, write_shard)

PROMPT_FLAG = 1 << 30
ANSWERS_ONLY = {"training.assistant_only_loss": True}
STANDARD_MODEL = {"compression.standard_model": True, "compression.quantizer": "transform",
                  "compression.rank": 0, "compression.bits": 0, "compression.ratio": 2,
                  "training.sequence_length": 64}


def write_chats(path, tokens, is_answer, version=1007):
    values = [token if is_answer(index) else token | PROMPT_FLAG
              for index, token in enumerate(tokens)]
    header = struct.pack("<3i", 20240801, version, len(values)).ljust(1024, b"\0")
    path.write_bytes(header + struct.pack(f"<{len(values)}i", *values))


def mark_answers(run, is_answer=lambda index: index % 150 < 40):
    """By default, some microbatches have no answer."""
    write_chats(run.directory / "train.bin", generate_tokens(20000, seed=1), is_answer)
    write_chats(run.directory / "val.bin", generate_tokens(2000, seed=2), is_answer)


def run_trainer(run, name, *arguments):
    return run_farpipe("train", run.config_path, "--output", run.directory / name, "--threads", 1,
                       *arguments)


def compute_commits(run, name, *arguments):
    check_success(run_trainer(run, name, *arguments))
    return remove_times(read_json_lines(run.directory / name / "commits.jsonl"))


def list_losses(commits):
    return [(commit["loss"], commit.get("validation_loss")) for commit in commits]


@pytest.mark.parametrize("settings", [{}, STANDARD_MODEL], ids=["subspace", "standard"])
def test_cluster_has_the_digests_of_the_trainer(run, settings):
    mark_answers(run)
    run.launch_and_check(create_workers([2, 1, 2]), {**ANSWERS_ONLY, **settings},
                         [create_fault("kill", "s0a", after_step=5)])
    commits = run.read_commits()
    assert commits[-1]["validation_loss"] < 0.9 * commits[6]["validation_loss"]
    result = check_success(run_farpipe("evaluate", run.output_directory, "--threads", 1))
    assert json.loads(result.stdout)["loss"] == commits[-1]["validation_loss"]


def test_marks_change_nothing_but_the_run_id_without_the_setting(run):
    run.configure([], {"training.steps": 7})
    plain = compute_commits(run, "plain")
    mark_answers(run)
    marked = compute_commits(run, "marked")
    assert list_losses(marked) == list_losses(plain)
    assert marked[0]["digest"] != plain[0]["digest"]


def test_changed_marks_are_other_data(run):
    mark_answers(run)
    run.configure([], {**ANSWERS_ONLY, "training.steps": 2})
    check_success(run_trainer(run, "run"))
    mark_answers(run, lambda index: index % 150 < 41)
    result = run_trainer(run, "run")
    assert result.returncode == 1 and "train.bin" in result.stderr


def test_loss_is_the_mean_over_the_answers_of_all_microbatches(run):
    """With fixed weights, the losses of two complementary markings add up to that of all tokens."""
    run.configure([], {**ANSWERS_ONLY, "training.steps": 1, "optimizer.learning_rate": 0})
    check_success(run_trainer(run, "run", "--set=training.assistant_only_loss=false"))
    mark_answers(run, lambda index: True)
    check_success(run_trainer(run, "answers"))
    tokens = generate_tokens(5 * 16 + 1, seed=3)

    def evaluate_loss(name, is_answer):
        write_chats(run.directory / "other.bin", tokens, is_answer)
        return json.loads(check_success(run_farpipe(
            "evaluate", run.directory / name, "--data", run.directory / "other.bin",
            "--microbatches", 5, "--threads", 1)).stdout)["loss"]

    first = evaluate_loss("answers", lambda index: index <= 19)
    rest = evaluate_loss("answers", lambda index: index > 19)
    assert first != rest
    assert (19 * first + 61 * rest) / 80 == pytest.approx(
        evaluate_loss("run", lambda index: False), rel=1e-6)


@pytest.mark.parametrize("settings", [{}, STANDARD_MODEL], ids=["subspace", "standard"])
def test_step_without_an_answer_has_no_loss(run, settings):
    mark_answers(run)
    write_chats(run.directory / "train.bin", generate_tokens(1600, seed=1),
                lambda index: index < 200)
    run.configure([], {**ANSWERS_ONLY, **settings, "training.microbatches": 4})
    losses = [commit["loss"] for commit in compute_commits(run, "run")]
    assert 0 in losses and 0 < max(losses[-10:]) < max(losses)


def test_fork_turns_the_setting_on_and_returns_to_plain_text(run):
    mark_answers(run)
    run.configure([], {"training.steps": 4})
    check_success(run_trainer(run, "run"))
    write_shard(run.directory / "text.bin", generate_tokens(5000, seed=4))
    for step_count, setting in [(8, "training.assistant_only_loss=true"),
                                (12, f'data.train=["{run.directory}/text.bin"]')]:
        check_success(run_farpipe("fork", run.directory / "run", "--set", setting,
                                  "--set", f"training.steps={step_count}"))
        result = check_success(run_trainer(run, "run"))
        assert ("marks answers" in result.stderr) == (step_count == 12)
    assert len(read_json_lines(run.directory / "run/commits.jsonl")) == 12


def test_data_without_answers_is_refused(run):
    run.configure([], ANSWERS_ONLY)
    result = run_trainer(run, "plain")
    assert result.returncode == 1 and "no file of data.train marks answers" in result.stderr
    mark_answers(run)
    write_chats(run.directory / "val.bin", generate_tokens(2000, seed=2), lambda index: False)
    result = run_trainer(run, "prompts")
    assert result.returncode == 1 and "have no token of an answer" in result.stderr
    assert not read_json_lines(run.directory / "prompts/commits.jsonl")


@pytest.mark.parametrize("version, token, message", [(7, 5, f"token {PROMPT_FLAG + 5} at"),
                                                     (1007, 61, "token 61 at")])
def test_flag_does_not_hide_an_invalid_token(run, version, token, message):
    write_chats(run.directory / "train.bin", [1] * 100 + [token], lambda index: index < 100,
                version)
    run.configure([])
    result = run_trainer(run, "run")
    assert result.returncode == 1 and f"{message} position 100 is outside" in result.stderr
