"""Damage, and the user's own files, in the directories of a run."""

import stat

from launched_run import (ENDLESS_RUN, check_success, create_fault, create_workers,
                          read_json_lines, remove_times, run_farpipe, wait_until)
from run_layout import get_commit_directory, get_run_directory, remove_log_copies


def flip_bit(path, offset):
    content = bytearray(path.read_bytes())
    content[offset] ^= 1
    path.write_bytes(content)
    return content


def test_train_resumes_at_the_end_of_a_log_with_a_damaged_record(run):
    run.configure(create_workers([1]), {"model.layers_per_stage": [1], **ENDLESS_RUN})
    directory = run.directory / "damaged"

    def train_until(step):
        trainer = run.start_process(["train", run.config_path, "--output", directory,
                                     "--threads", 1], run.log_path)
        wait_until(lambda: trainer.poll() is not None
                   or len(read_json_lines(directory / "commits.jsonl")) >= step, "steps commit")
        trainer.kill()
        trainer.wait()
        return read_json_lines(directory / "commits.jsonl")

    step_count = len(train_until(300))
    assert (directory / "state").stat().st_mode & stat.S_IRWXO == 0
    remove_log_copies(directory)
    content = flip_bit(get_commit_directory(directory / "state") / "000000000001.log", 1000)
    commits = train_until(step_count + 5)
    log = run.log_path.read_text()
    assert int(log.split("resuming after step ")[1].split()[0]) >= step_count
    assert "replaying" not in log
    assert [path.read_bytes() for path in directory.glob("state/lost/*")] == [content]
    assert remove_times(commits) == run.compute_reference_commits(len(commits))


def test_worker_repairs_its_log_and_keeps_the_files_of_the_user(run):
    run.configure(create_workers([1, 1, 1]), ENDLESS_RUN)
    launcher = run.start_launch()
    run.wait_for_step(20, launcher)
    result = run_farpipe("train", run.config_path, "--output", run.output_directory)
    assert result.returncode == 1 and "in use by another process" in result.stderr
    assert not (run.output_directory / "state").exists()
    check_success(run_farpipe("stop", run.output_directory))
    launcher.wait()

    directory = run.get_worker_directory("s1a")
    assert directory.stat().st_mode & stat.S_IRWXO == 0
    remove_log_copies(directory)
    directory = get_run_directory(directory)
    flip_bit(directory / "commits/000000000001.log", 1000)
    kept_paths = [directory / name for name in
                  ["checkpoints/keep.checkpoint", "checkpoints/notes.tmp", "commits/notes.log"]]
    for path in kept_paths:
        path.write_text("kept")
    link = directory / "checkpoints/latest.checkpoint"
    link.symlink_to("missing")
    launcher = run.start_launch()
    run.wait_for_step(len(run.read_commits()) + 20, launcher)
    check_success(run_farpipe("stop", run.output_directory))
    launcher.wait()
    run.check_commits()
    assert [path.read_text() for path in kept_paths] == ["kept"] * 3 and link.is_symlink()


def test_slow_and_hung_disks_cost_only_time(run):
    faults = [create_fault("slow_disk", "s0a", delay_seconds=0.05, after_step=3, until_step=10),
              create_fault("hang_disk", "s1a", after_step=12, until_step=20)]
    run.launch_and_check(create_workers([2, 2, 1]), {"runtime.disk_timeout_ms": 500}, faults)


def test_restart_on_a_full_disk_and_a_hung_disk_are_in_the_status(run):
    faults = [create_fault("fill_disk", "s0a", after_step=3),
              create_fault("restart", "s0a", after_step=3),
              create_fault("hang_disk", "s1a", after_step=3)]
    run.configure(create_workers([2, 2, 1]), {"runtime.disk_timeout_ms": 500, **ENDLESS_RUN},
                  faults)
    launcher = run.start_launch()

    def has_both_errors(status):
        errors = {worker["name"]: worker["error"] for worker in status["workers"]}
        return "File too large" in errors.get("s0a", "") and "no progress" in errors.get("s1a", "")

    run.wait_for_status(has_both_errors, "both disks are reported")
    run.wait_for_step(len(run.read_commits()) + 5, launcher)
