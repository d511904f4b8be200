"""`launch` with fewer workers than its output directory has."""

import shutil

from launched_run import check_success, create_workers, read_json_lines, run_farpipe
from run_layout import get_run_directory, remove_log_copies


def test_launch_resumes_from_a_commit_of_removed_workers(run):
    workers = create_workers([1, 1])
    run.configure(workers, {"model.layers_per_stage": [1, 1], "training.steps": 9})
    arguments = ["launch", run.config_path, "--output", run.output_directory, "--no-pin"]
    check_success(run_farpipe(*arguments))
    expected_commits = run.read_commits()
    directories = sorted((run.output_directory / "workers").iterdir())
    for directory in directories:
        shutil.copytree(directory, f"{directory}-removed")
        remove_log_copies(directory)
        for path in directory.glob("runs/*/checkpoints/step00000000[6-9]-*"):
            path.unlink()
        for path in [*directory.glob("runs/*/commits/*"), *directory.glob("events.*")]:
            path.unlink()
    for directory in (run.output_directory / "workers").iterdir():
        (get_run_directory(directory) / "finished").unlink()
    check_success(run_farpipe(*arguments))
    events = [event for directory in directories for path in directory.glob("events.*")
              for event in read_json_lines(path)]
    assert events and not [event for event in events if event["event"] == "update"]
    assert run.read_commits() == expected_commits
