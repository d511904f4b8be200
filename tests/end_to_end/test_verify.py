"""`farpipe verify` on the files of a real run, each altered in one way."""

import json
import shutil

from launched_run import FIXED_STAGES, create_fault, create_workers, read_json_lines, run_farpipe


def alter_event(directory, worker, kind, **fields):
    path = directory / "workers" / worker / "events.jsonl"
    events = read_json_lines(path)
    next(event for event in events if event["event"] == kind).update(fields)
    path.write_text("".join(json.dumps(event) + "\n" for event in events))


def flip_last_bit(path):
    content = bytearray(path.read_bytes())
    content[-1] ^= 1
    path.write_bytes(content)


def remove_middle_stage(directory):
    for path in directory.glob("workers/*/checkpoints/*-stage1-*"):
        path.unlink()


ALTERATIONS = {
    "promise 1": lambda directory: alter_event(directory, "s0a", "commit", digest="0" * 32),
    "promise 2": lambda directory: alter_event(directory, "s1a", "decode", codec="0" * 32),
    "promise 3": lambda directory: alter_event(directory, "s1a", "update", parts=[[0], [0]]),
    "is damaged": lambda directory: flip_last_bit(max(directory.glob("workers/*/checkpoints/*"))),
    "wrong checksum": lambda directory: flip_last_bit(max(directory.glob("workers/*/commits/*"))),
    "holds stage 1": remove_middle_stage,
}


def test_verify_names_each_alteration(run, tmp_path):
    run.launch_and_check(create_workers([1, 1, 1]))
    for index, (expected_text, alter) in enumerate(ALTERATIONS.items()):
        directory = shutil.copytree(run.output_directory, tmp_path / f"altered{index}")
        alter(directory)
        result = run_farpipe("verify", directory)
        violations = [line for line in result.stdout.splitlines() if line.startswith("violation")]
        assert result.returncode == 1
        assert any(expected_text in line for line in violations), result.stdout


def test_message_with_a_wrong_codec_version_is_refused_and_counted(run):
    run.launch_and_check(create_workers([1, 1, 1]), FIXED_STAGES,
                         [create_fault("wrong_codec", "s1a", after_step=2)])
    (refusal,) = run.read_events("s1a", "refuse")
    assert "its codec digest is" in refusal["detail"]
    assert "1 refusals" in run_farpipe("verify", run.output_directory).stdout
