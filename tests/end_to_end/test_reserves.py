"""A stage with more workers than shorten its step keeps the others in reserve."""

import os
import signal

from launched_run import ENDLESS_RUN, create_workers, wait_until

SETTINGS = {"model.layers_per_stage": [1, 1], "training.microbatches": 2}


def list_workers(status, is_reserve):
    return [worker["name"] for worker in status["workers"]
            if worker["stage"] == 0 and worker["state"] != "unreachable"
            and is_reserve == (worker["state"] == "standby" and not worker["hosted_stages"])]


def test_a_run_with_reserves_finishes_with_the_digests_of_train(run):
    run.launch_and_check(create_workers([13, 2]), {**SETTINGS, "training.steps": 50})
    update_counts = [len(run.read_events(worker["name"], "update"))
                     for worker in create_workers([13])]
    assert sum(count < 50 for count in update_counts) >= 2


def test_reserves_continue_when_every_replica_of_their_stage_is_cut_off(run):
    run.configure(create_workers([13, 2]), {**SETTINGS, **ENDLESS_RUN})
    launcher = run.start_launch()
    status = run.wait_for_status(lambda status: len(list_workers(status, is_reserve=True)) >= 2,
                                 "two workers are reserves")
    reserves = list_workers(status, is_reserve=True)
    pids = [run.read_pid(name) for name in list_workers(status, is_reserve=False)]
    try:
        for pid in pids:
            os.kill(pid, signal.SIGSTOP)
        step = len(run.read_commits()) + 10
        wait_until(lambda: any(event["step"] >= step for name in reserves
                               for event in run.read_events(name, "commit")),
                   f"the reserves have committed step {step}", [launcher])
    finally:
        for pid in pids:
            os.kill(pid, signal.SIGCONT)
    run.wait_for_step(step + 5, launcher)
    launcher.terminate()
    launcher.wait()
    run.check_commits()
