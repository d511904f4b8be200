"""A worker exits with status 0 only if any one site may be released."""

import shutil

from test_mirroring import UNMIRRORED_EXIT_STATUS, machines  # noqa: F401


def test_exit_status_is_5_until_the_absent_site_has_the_final_step(run, machines):  # noqa: F811
    machines.configure({"training.steps": 12})
    # Site b cannot take its copy, so the run cannot finish before that site is away.
    machines.faults.set_rules("write b1/checkpoints/ errno 28")
    machines.start_workers("a0", "a1", "b1")
    machines.wait_for_status("a0", lambda status: status["phase"] == "mirroring")
    machines.retire_worker("b1")
    machines.wait_for_exits(UNMIRRORED_EXIT_STATUS)
    last_line = (run.directory / "a0.log").read_text().splitlines()[-1]
    assert "Do not release site a. Step 5, 10 may be in one site too." in last_line

    # The replacement of a1 has never met site b.
    shutil.rmtree(run.get_worker_directory("a1"))
    machines.start_workers("a0", "a1")
    machines.wait_for_exits(UNMIRRORED_EXIT_STATUS)

    machines.faults.set_rules()
    machines.start_workers("b1", "a0", "a1")
    machines.wait_for_exits()
    machines.export_step(["b1"], 12)
