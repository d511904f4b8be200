"""Bad input gives an error that names the cause, and changes nothing on disk."""

import socket

import pytest

from launched_run import (FIXED_STAGES, TIMEOUT_SECONDS, VOCAB_SIZE, create_fault, create_worker,
                          create_workers, generate_tokens, read_tree, run_farpipe, wait_until,
                          write_secret, write_shard)


def check_refusal(run, expected_text, *arguments):
    existed = run.output_directory.exists()
    files = read_tree(run.output_directory)
    run.log_path.write_text("")
    assert run.launch(*arguments) == 1
    assert expected_text in run.log_path.read_text()
    assert (run.output_directory.exists(), read_tree(run.output_directory)) == (existed, files)


@pytest.mark.parametrize("override, expected_text", [
    ("training.step=3", "training.step"),
    ("model.num_attention_heads=5", "model.num_attention_heads (5)"),
    ("model.layers_per_stage=[1, 1, 1, 1]", "no worker for stage 3"),
    ("data.train=['missing_*.bin']", "missing_*.bin"),
])
def test_bad_configuration(run, override, expected_text):
    run.configure(create_workers([1, 1, 1]))
    check_refusal(run, expected_text, "--set", override)


@pytest.mark.parametrize("arguments, expected_text", [
    ([], "Subcommands:"),
    (["lunch"], "lunch"),
    (["worker", "run.toml"], "--name"),
])
def test_usage_error_has_status_1(arguments, expected_text):
    result = run_farpipe(*arguments)
    assert result.returncode == 1 and expected_text in result.stderr


def test_bad_fault_file(run):
    run.configure(create_workers([1, 1, 1]), faults=[create_fault("kill", "s9z")])
    check_refusal(run, 'faults[0].targets: "s9z"')


def test_token_outside_the_vocabulary(run):
    run.configure(create_workers([1, 1, 1]))
    write_shard(run.directory / "train.bin", generate_tokens(5000, seed=1) + [VOCAB_SIZE])
    check_refusal(run, "vocab_size")


def test_truncated_shard(run):
    run.configure(create_workers([1, 1, 1]))
    path = run.directory / "train.bin"
    path.write_bytes(path.read_bytes()[:-100])
    check_refusal(run, "truncated")


def test_directory_of_another_run(run):
    run.launch_and_check(create_workers([1, 1, 1]), {"training.steps": 2})
    check_refusal(run, "training.seed", "--set", "training.seed=2")
    write_shard(run.directory / "train.bin", generate_tokens(20000, seed=3))
    check_refusal(run, "data")


def test_insufficient_disk_space_is_reported_at_start(run):
    run.configure(create_workers([1, 1, 1]), {"runtime.event_log_mib": 2**30})
    assert run.launch() == 1
    assert "space" in run.log_path.read_text()
    assert not list(run.output_directory.glob("workers/*/runs/*/checkpoints/*"))


def test_insufficient_memory_is_reported_at_start(run):
    run.configure(create_workers([1]),
                  {"model.hidden_size": 32768, "model.layers_per_stage": [200]})
    assert run.launch() == 1
    assert "MiB of memory" in run.log_path.read_text()
    assert not list(run.output_directory.glob("workers/*/runs/*/checkpoints/*"))


@pytest.mark.parametrize("update_delay", [0, 1])
def test_non_finite_value_stops_the_run_and_is_not_committed(run, update_delay):
    run.configure(create_workers([2, 2, 2]),
                  {"optimizer.learning_rate": 1e30, "training.update_delay": update_delay})
    assert run.launch() == 1
    error = run.log_path.read_text().splitlines()[-1]
    assert "stage" in error and "microbatch" in error
    assert len(run.read_commits()) < 30
    assert all(abs(commit["loss"]) < float("inf") for commit in run.read_commits())
    assert {worker["start_count"] for worker in run.read_summary()["workers"].values()} == {1}


@pytest.mark.parametrize("cause", ["secret", "training.seed"])
def test_worker_with_a_wrong_secret_or_of_another_run_is_refused(run, cause):
    # The cluster waits for a worker of stage 2, so it would use the stranger if it admitted it.
    run.configure(create_workers([1, 1, 1]), FIXED_STAGES,
                  faults=[create_fault("remove", "s2a", after_step=2)])
    run.start_launch()
    wait_until(run.read_faults, "stage 2 is removed")
    if cause == "secret":
        write_secret(run.directory / "other_secret")
        worker = run.start_worker("stranger", 2, secret_path=run.directory / "other_secret")
    else:
        worker = run.start_worker("stranger", 2, "--set", "training.seed=2")
    assert worker.wait(TIMEOUT_SECONDS) == 1
    assert cause in (run.directory / "stranger.log").read_text()
    assert not run.get_worker_directory("stranger").exists()
    run.kill_processes()
    run.check_commits()


def test_unreachable_join_address_is_named(run):
    run.configure([create_worker("a", 0)])
    write_secret(run.directory / "secret")
    with socket.socket() as reserved_socket:  # Bound but not listening, so it refuses connections.
        reserved_socket.bind(("127.0.0.1", 0))
        address = f"127.0.0.1:{reserved_socket.getsockname()[1]}"
        run.start_worker("a", 0, join=[address], secret_path=run.directory / "secret")
        wait_until(lambda: address in (run.directory / "a.log").read_text(),
                   "the address is named")
