"""S547: `launch` in one site exits with 0 only once its off-site archive has the final step."""

import signal

import pytest
from launched_run import TIMEOUT_SECONDS, check_success, create_worker, run_farpipe, wait_until
from test_mirroring import UNMIRRORED_EXIT_STATUS


@pytest.fixture
def volume(run):
    """The directory of the archive of a run that has finished at step 5."""
    directory = run.directory / "volume"
    directory.mkdir()
    run.configure([create_worker("a", 0, "east"), create_worker("b", 1, "east")],
                  {"model.layers_per_stage": [1, 1], "training.steps": 5,
                   "checkpoint.archive": str(directory / "archive"),
                   "checkpoint.archive_is_off_site": True})
    assert run.launch() == 0
    return directory


def test_interrupted_and_repeated_launches_do_not_hide_an_incomplete_archive(run, volume):
    check_success(run_farpipe("fork", run.output_directory, "--set", "training.steps=10"))
    moved_volume = volume.rename(run.directory / "unmounted")
    process = run.start_launch()
    wait_until(lambda: len(list(run.output_directory.glob("workers/*/runs/1-*/finished"))) == 2,
               "both workers wait for the archive", [process])
    process.terminate()
    assert process.wait(TIMEOUT_SECONDS) == 128 + signal.SIGTERM

    assert run.launch() == UNMIRRORED_EXIT_STATUS
    assert "already finished" in run.log_path.read_text()

    moved_volume.rename(volume)
    assert run.launch() == 0
    check_success(run_farpipe("export", volume / "archive", "--step", 10,
                              "--output", run.directory / "model"))
