"""The status of a launch whose workers have not all joined."""

import os
import shutil
import time

from launched_run import ENDLESS_RUN, FIXED_STAGES, create_workers


def test_a_worker_that_never_joined_raises_an_alert_only_after_its_start(run):
    run.configure(create_workers([1, 1, 1]), {**ENDLESS_RUN, **FIXED_STAGES})
    run.wait_for_step(1, run.start_launch())
    # The launcher has not started s0b, so it cannot join.
    run.configure(create_workers([2, 1, 1]), {**ENDLESS_RUN, **FIXED_STAGES})
    shutil.copy(run.config_path, run.output_directory / "resolved_config.toml")

    def read_status(age_seconds):
        start_time = time.time() - age_seconds
        for path in [run.output_directory / "resolved_config.toml",
                     *run.output_directory.glob("workers/*/address")]:
            os.utime(path, (start_time, start_time))
        status = run.wait_for_status(lambda status: status["workers"], "it lists workers")
        return ({worker["name"]: worker["state"] for worker in status["workers"]}.get("s0b"),
                [alert["kind"] for alert in status["alerts"] if alert["subject"] == "s0b"])

    assert read_status(age_seconds=-3600) == ("unreachable", [])
    assert read_status(age_seconds=60) == ("unreachable", ["worker_unreachable"])
    assert read_status(age_seconds=25 * 3600) == (None, [])
