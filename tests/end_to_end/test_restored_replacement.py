"""The empty replacement of an excluded worker, which restores from the archive before it joins."""

import shutil
import signal

from archive_helpers import list_archived_steps, list_keys
from launched_run import wait_until
from test_drain import STAGES, start_group
from test_hardware_faults import preload_hardware_fault


def test_a_restored_replacement_may_have_the_name_of_an_excluded_worker(run):
    archive = run.directory / "archive"
    archive.mkdir()
    group = start_group(run, {"checkpoint.archive": str(archive), "checkpoint.commit_every": 5,
                              "checkpoint.snapshot_every": 5})
    with preload_hardware_fault(run, "rounding"):
        group.start("s1b", 1, "--machine", "faulty", is_refused=True)
    assert group.wait_for_exit(["s1b"]) == [1]
    step_count = max(len(group.read_commits(name)) for name in STAGES)
    wait_until(lambda: any(step > step_count + 10
                           for _, step in list_archived_steps(list_keys(archive))),
               "a step after the exclusion is archived")
    shutil.rmtree(group.get_directory("s1b"))
    log_path = run.directory / "s1b.log"
    log_path.unlink()
    # Without an answer from a peer, the replacement restores.
    for name in STAGES:
        group.processes[name].send_signal(signal.SIGSTOP)
    group.start("s1b", 1, "--machine", "healthy", is_refused=True)
    replacement = group.processes["s1b"]
    wait_until(lambda: "Restored step" in log_path.read_text(), "s1b has restored a step",
               [replacement])
    for name in STAGES:
        group.processes[name].send_signal(signal.SIGCONT)
    wait_until(lambda: replacement.poll() is not None
               or "replaces an excluded worker of that name" in log_path.read_text(),
               "s1b exits or is readmitted")
    step_count = max(len(group.read_commits(name)) for name in STAGES)
    wait_until(lambda: replacement.poll() is not None
               or any(event["step"] > step_count + 20
                      for event in run.read_events("s1b", "update")),
               "s1b exits or computes later steps")
    assert replacement.poll() is None, log_path.read_text()
