"""Starting, interrupting, stopping and resuming `farpipe launch`."""

import os
import pathlib
import signal

import pytest

from launched_run import (FIXED_STAGES, TIMEOUT_SECONDS, check_success, create_fault, create_worker,
                          create_workers, read_process_fields, read_tree, run_farpipe, wait_until)

# Stage 1 pauses for good, so the launch cannot finish before the test acts.
STALL = [create_fault("pause", "central", after_step=3)]


def list_child_pids(pid):
    """Reads each process's parent from /proc."""
    return [int(path.name) for path in pathlib.Path("/proc").glob("[0-9]*")
            if read_process_fields(path.name)[1:2] == [str(pid)]]


def is_alive(pid):
    return read_process_fields(pid)[:1] not in ([], ["Z"])


def start_stalled_launch(run, *arguments):
    run.configure(create_workers([2, 2, 2]), FIXED_STAGES, STALL)
    launch = run.start_launch(*arguments)
    wait_until(run.read_faults, "stage 1 is paused")
    return launch


@pytest.mark.parametrize("signal_number", [signal.SIGINT, signal.SIGTERM, signal.SIGKILL],
                         ids=lambda number: number.name)
def test_signal_leaves_no_process_and_the_run_resumes(run, signal_number):
    launch = start_stalled_launch(run)
    child_pids = list_child_pids(launch.pid)
    assert len(child_pids) == 7 and run.read_pid("s1a") in child_pids  # With the link proxy.
    os.killpg(launch.pid, signal_number)
    exit_code = launch.wait(TIMEOUT_SECONDS)
    if signal_number == signal.SIGKILL:
        wait_until(lambda: not any(map(is_alive, child_pids)), "all children have died")
    else:
        assert exit_code == 128 + signal_number
        assert not any(map(is_alive, child_pids))
        assert run.read_summary()["step"] == len(run.read_commits())
    earlier_commits = run.read_commits()
    run.check_finished(run.launch())
    assert run.read_commits()[:len(earlier_commits)] == earlier_commits


@pytest.mark.parametrize("update_delay", [0, 1])
def test_resumes_after_everything_is_killed_repeatedly(run, update_delay):
    workers = create_workers([2, 2, 2], spread=True)
    settings = {"training.update_delay": update_delay, "training.steps": 60}
    for step_count in [1, 5, 1, 6, 7]:
        # The pause freezes the workers at an arbitrary instruction, where the kill finds them.
        step = len(run.read_commits()) + step_count
        faults = [create_fault("pause", "*", after_step=after_step)
                  for after_step in range(step, settings["training.steps"])]
        run.configure(workers, settings, faults)
        fault_count = len(run.read_faults())
        run.start_launch()
        wait_until(lambda: len(run.read_faults()) > fault_count, "the workers are paused")
        run.kill_processes()
    run.launch_and_check(workers, settings)


def test_run_cannot_outpace_the_fault_schedule_of_a_starved_launcher(run):
    faults = [create_fault("kill", "a", after_step=15)]
    run.configure([create_worker("a", 0)], {"model.layers_per_stage": [1]}, faults)
    launch = run.start_launch()
    wait_until((run.get_worker_directory("a") / "pid").exists, "the worker has started")
    launch.send_signal(signal.SIGSTOP)
    # The event loop calls nanosleep only while it waits for the launcher to read a report.
    pid = run.read_pid("a")
    wait_until(lambda: read_process_fields(pid)[:1] in ([], ["Z"])
               or "nanosleep" in pathlib.Path(f"/proc/{pid}/wchan").read_text(),
               "the worker waits for the launcher or has exited")
    launch.send_signal(signal.SIGCONT)
    run.check_finished(launch.wait(TIMEOUT_SECONDS))
    run.check_faults(faults)


def test_resumes_on_another_cluster(run):
    start_stalled_launch(run)
    run.kill_processes()
    run.launch_and_check(create_workers([3, 4, 2], spread=True))


def test_restores_a_torn_commit_report_from_the_commit_logs(run):
    start_stalled_launch(run)
    run.kill_processes()
    path = run.output_directory / "commits.jsonl"
    path.write_text(path.read_text()[:200])
    run.launch_and_check(create_workers([2, 2, 2]))


def test_finished_run_is_left_unchanged(run):
    run.launch_and_check(create_workers([1, 1, 1]), {"training.steps": 3})
    files = read_tree(run.output_directory)
    assert run.launch() == 0
    assert "already finished" in run.log_path.read_text()
    assert read_tree(run.output_directory) == files
    assert (run.output_directory / "secret").stat().st_mode & 0o077 == 0


def test_second_launch_into_the_same_directory_is_refused(run):
    launch = start_stalled_launch(run)
    assert run.launch() == 1
    assert "in use" in run.log_path.read_text()
    assert launch.poll() is None


def test_restarts_workers_that_are_killed_by_pid(run):
    launch = start_stalled_launch(run)
    terminated_pid = run.read_pid("s0a")
    os.kill(terminated_pid, signal.SIGTERM)
    wait_until(lambda: run.read_pid("s0a") != terminated_pid, "s0a is restarted")
    run.end_pause("s1a", "s1b")
    run.check_finished(launch.wait(TIMEOUT_SECONDS))
    workers = run.read_summary()["workers"]
    assert [workers[name]["start_count"] for name in ["s0a", "s0b", "s1a"]] == [2, 1, 2]


def test_no_restart_continues_with_the_other_replicas(run):
    run.launch_and_check(create_workers([2, 2, 2]), arguments=["--no-restart"],
                         faults=[create_fault("kill", "s0a", "s1b", "s2a", after_step=3)])
    assert {worker["start_count"] for worker in run.read_summary()["workers"].values()} == {1}


def test_no_restart_fails_when_every_worker_is_dead(run):
    run.configure(create_workers([1, 1, 1]), faults=[create_fault("kill", "*", after_step=3)])
    assert run.launch("--no-restart") == 1
    assert "every worker has exited" in run.log_path.read_text()
    run.check_commits()


@pytest.mark.sanitized
def test_stop_ends_the_run_at_a_commit_and_it_resumes(run):
    # Stage 2 is absent from step 3 on, so the run cannot finish first.
    run.configure(create_workers([2, 2, 2]), FIXED_STAGES,
                  [create_fault("remove", "west", after_step=3)])
    launch = run.start_launch()
    wait_until(run.read_faults, "stage 2 is removed")
    check_success(run_farpipe("stop", run.output_directory))
    assert launch.wait(TIMEOUT_SECONDS) == 0
    assert 3 <= len(run.read_commits()) < 30
    run.check_commits()
    run.check_finished(run.launch())


def test_throttle_returns_the_exit_code_of_its_program():
    assert run_farpipe("throttle", "--speed", 0.5, "--", "sh", "-c", "exit 5").returncode == 5
