"""A start of a finished run deletes what `pin --remove` has released."""

import pytest
from fork_helpers import fork_directory, list_pins
from launched_run import check_success, create_workers, run_farpipe
from run_layout import list_checkpoint_paths


@pytest.mark.parametrize("command", ["train", "launch"])
def test_start_of_a_finished_run_deletes_unpinned_steps(run, command):
    workers = [{**worker, "site": "east"} for worker in create_workers([1, 1, 1])]
    run.configure(workers if command == "launch" else [], {"training.steps": 13})

    def finish_run():
        check_success(run_farpipe(command, run.config_path, "--output", run.output_directory,
                                  "--no-pin" if command == "launch" else "--threads=1"))

    def list_stored_steps():
        return {step for step in (12, 13, 17)
                if list_checkpoint_paths(run.output_directory, step, run_index=None)}

    finish_run()
    list_pins(run.output_directory, "--step", "12,13")
    fork_directory(run.output_directory, 10, {"training.steps": 17})
    finish_run()
    list_pins(run.output_directory, "--step", 16)
    fork_directory(run.output_directory, settings={"training.steps": 24})
    finish_run()
    assert list_checkpoint_paths(run.output_directory, 16)
    assert list_stored_steps() == {12, 13, 17}

    list_pins(run.output_directory, "--remove", "--step", "12,16")
    finish_run()
    assert not list_checkpoint_paths(run.output_directory, 16)
    assert list_stored_steps() == {13, 17}
