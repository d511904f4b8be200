"""Workers with 8 threads or more serve their bulk connections on network threads."""

import pathlib

from launched_run import ENDLESS_RUN, create_fault, create_workers

WORKERS = [{**worker, "threads": 8 if worker["name"] != "s1b" else 1}
           for worker in create_workers([2, 2])]
SETTINGS = {"model.layers_per_stage": [1, 1], "training.steps": 16}


def test_only_a_large_worker_has_network_threads(run):
    def count_network_threads(name):
        paths = pathlib.Path(f"/proc/{run.read_pid(name)}/task").glob("*/comm")
        return sum(path.read_text() == "network\n" for path in paths)

    run.configure(WORKERS, {**SETTINGS, **ENDLESS_RUN})
    run.wait_for_step(2, run.start_launch())
    assert count_network_threads("s1a") == 4 and count_network_threads("s1b") == 0


def test_sessions_on_network_threads_survive_kills_and_pauses(run):
    run.launch_and_check(WORKERS, SETTINGS, [
        create_fault("kill", "s0a", after_step=3, until_step=6),
        create_fault("pause", "s1a", after_step=9, until_step=12)])
