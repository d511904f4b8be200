"""Changes a token file under a running job."""

import os

import pytest

from launched_run import (ENDLESS_RUN, TIMEOUT_SECONDS, LaunchedRun, create_workers,
                          generate_tokens, remove_times, wait_until, write_shard)


@pytest.mark.parametrize("is_truncated", [False, True])
def test_changed_tokens_are_never_trained_on(tmp_path, is_truncated):
    run = LaunchedRun(tmp_path)
    run.configure(create_workers([2, 1, 1]), ENDLESS_RUN)
    path = tmp_path / "train.bin"
    original = path.read_bytes()
    try:
        launcher = run.start_launch()
        run.wait_for_step(3, launcher)
        for directory in [run.output_directory, run.get_worker_directory("s0a")]:
            wait_until(lambda: len(list(directory.glob("data_index/*.blocks"))) == 2,
                       "the block digests are saved")
        if is_truncated:
            os.truncate(path, 2000)
        else:
            write_shard(tmp_path / "other.bin", generate_tokens(20000, seed=3))
            with path.open("r+b") as file:
                file.write((tmp_path / "other.bin").read_bytes())
        assert launcher.wait(TIMEOUT_SECONDS) == 1
        message = "train.bin is truncated" if is_truncated else "train.bin changed after the run"
        assert message in run.log_path.read_text()

        path.write_bytes(original)
        step_count = len(run.read_commits()) + 3
        run.wait_for_step(step_count, run.start_launch())
    finally:
        run.kill_processes()
    commits = remove_times(run.read_commits()[:step_count])
    assert commits == run.compute_reference_commits(step_count)
