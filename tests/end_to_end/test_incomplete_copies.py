"""Incomplete data, damaged mirrors and outdated `finished` markers do not mislead a cluster."""

import json
import pathlib
import shutil
import subprocess

import launched_run
import test_mirroring
from launched_run import (ENDLESS_RUN, VOCAB_SIZE, check_success, generate_tokens,
                          read_json_lines, run_farpipe, wait_until, write_shard)
from run_layout import get_run_directory
from test_availability import Workers

machines = test_mirroring.machines


def count_commits(run, name):
    return len(read_json_lines(run.get_worker_directory(name) / "commits.jsonl"))


def read_log(run, name):
    return (run.directory / f"{name}.log").read_text()


def shorten_run(run, machines, *arguments):
    """Returns the new final step."""
    fork_step = count_commits(run, "a0") // 20 * 20
    final_step = fork_step + 100
    check_success(machines.run_client("fork", machines.get_address("a0"), "--fork-at", fork_step,
                                      "--set", f"training.steps={final_step}", *arguments))
    return final_step


def test_emptied_site_does_not_accept_a_finished_marker_after_a_restart(run, machines):
    machines.configure({"training.steps": 3})
    machines.start_workers("a0", "a1", "b0")
    machines.wait_for_exits()
    shutil.rmtree(run.get_worker_directory("b0"))
    machines.start_workers("b0", "a0")
    machines.wait_for_step("b0", 3)
    wait_until(lambda: len(run.read_events("b0", "commit")) >= 3, "b0 has logged step 3")
    for name in ("b0", "a0"):
        machines.retire_worker(name)
    machines.start_workers("b0", "a0")
    wait_until(lambda: machines.processes["a0"].poll() == test_mirroring.UNMIRRORED_EXIT_STATUS,
               "a0 exits")
    assert not (get_run_directory(run.get_worker_directory("b0")) / "finished").exists()
    assert machines.processes["b0"].poll() is None
    assert "its copies are unchecked" in read_log(run, "a0").splitlines()[-1]
    machines.start_workers("a0", "a1")
    machines.wait_for_exits()
    machines.export_step(["b0"], 3)


def test_marker_of_release_030_names_no_site(run, machines):
    machines.configure({"training.steps": 12, "model.layers_per_stage": [1, 1, 1]})
    machines.start_workers("a0", "b1", "c2")
    machines.wait_for_exits()
    path = get_run_directory(run.get_worker_directory("c2")) / "finished"
    path.write_text(path.read_text().splitlines()[0] + "\n")  # 0.3.0 wrote only the run ID.
    machines.start_workers("c2")
    machines.wait_for_exits(test_mirroring.UNMIRRORED_EXIT_STATUS)
    assert "its copies are unchecked" in read_log(run, "c2").splitlines()[-1]


def test_run_finishes_with_a_damaged_abandoned_pin(run, machines):
    machines.configure({**ENDLESS_RUN, "checkpoint.snapshot_every": 20,
                        "checkpoint.keep_snapshots": 1000})
    machines.start_workers("a0", "b1")
    machines.wait_for_step("a0", 61)
    check_success(run_farpipe("pin", run.get_worker_directory("a0"), "--step", 40))
    check_success(machines.run_client("fork", machines.get_address("a0"), "--fork-at", 20,
                                      "--set", "optimizer.learning_rate=0.001"))
    machines.wait_for_status("b1", lambda status: status["forks"]
                             and test_mirroring.is_current(status, "a0"))
    path = min(run.get_worker_directory("a0").glob(f"runs/0-*/checkpoints/step{40:09}-*"))
    content = bytearray(path.read_bytes())
    content[-9] ^= 1
    path.write_bytes(content)
    machines.retire_worker("b1")
    machines.start_workers("b1x")
    machines.wait_for_step("b1x", 30)
    shorten_run(run, machines, "--set", "optimizer.learning_rate=0.001")
    machines.wait_for_exits(test_mirroring.UNMIRRORED_EXIT_STATUS)
    assert path.name in read_log(run, "a0")
    assert "Step 40 is not mirrored" in read_log(run, "a0").splitlines()[-1]


def test_damaged_tokenizer_is_not_replicated(run, machines):
    machines.configure({**ENDLESS_RUN, "checkpoint.snapshot_every": 20,
                        "checkpoint.keep_snapshots": 1000})
    vocabulary = {f"right{index}": index for index in range(VOCAB_SIZE)}
    (run.directory / "tokenizer.json").write_text(json.dumps(
        {"version": "1.0", "added_tokens": [],
         "model": {"type": "BPE", "vocab": vocabulary, "merges": []}}))
    (run.directory / "tokenizer_config.json").write_text(json.dumps({"eos_token": "right0"}))
    machines.start_workers("a0", "b1")
    path = run.get_worker_directory("b1") / "tokenizer" / "tokenizer.json"
    wait_until(path.exists, "b1 has the tokenizer")
    machines.wait_for_step("b1", 10)
    path.write_text(path.read_text().replace('"right7"', '"sight7"'))  # Flips one bit.
    machines.start_workers("b1x")
    wait_until((run.get_worker_directory("b1x") / "tokenizer" / "tokenizer.json").exists,
               "b1x has the tokenizer")
    machines.wait_for_step("b1x", count_commits(run, "a0") + 10)
    machines.retire_worker("b1")
    final_step = shorten_run(run, machines)
    machines.wait_for_exits()
    output_directory = machines.export_step(["b1x"], final_step)
    exported_tokenizer = json.loads((output_directory / "tokenizer.json").read_text())
    assert exported_tokenizer["model"]["vocab"] == vocabulary


def test_first_start_does_not_train_on_partially_copied_data(run):
    workers = Workers(run, ["wa", "wb"], {"data.train": ["shard*.bin"]})

    def copy_shard(index):
        write_shard(run.directory / "temporary", generate_tokens(20000, seed=10 + index))
        (run.directory / "temporary").rename(run.directory / f"shard{index}.bin")

    workers.start_all()
    workers.wait_for_status("wa", lambda status: "shard" in status["waiting_for"],
                            "the missing data is named")
    copy_shard(0)
    workers.wait_for_status("wa", lambda status: count_commits(run, "wa") >= 10
                            or status["phase"] == "starting" and status["alerts"],
                            "10 steps commit or the start is overdue")
    copy_shard(1)
    workers.kill_workers("wa", "wb")
    expected_count = count_commits(run, "wa") + 10
    workers.start_all()
    wait_until(lambda: workers.processes["wa"].poll() is not None
               or count_commits(run, "wa") >= expected_count, "wa exits or commits 10 steps")
    assert workers.processes["wa"].poll() is None, read_log(run, "wa").splitlines()[-1]


def test_fork_does_not_wait_for_a_worker_whose_jobs_hang(run):
    library_path = run.directory / "hardware_faults.so"
    subprocess.run(["cc", "-O1", "-shared", "-fPIC", "-fexceptions", "-o", library_path,
                    pathlib.Path(launched_run.__file__).with_name("hardware_faults.c")], check=True)
    workers = Workers(run, ["a0", "a1", "b1"], {"runtime.disk_timeout_ms": 3000})
    workers.start_worker("a0")
    workers.start_worker("a1")
    workers.start_worker("b1", environment={
        "LD_PRELOAD": str(library_path), "HARDWARE_FAULT": "compute_hang",
        "HARDWARE_FAULT_SWITCH": str(run.directory / "fault_switch")})
    wait_until(lambda: run.read_events("b1", "add"), "b1 has computed a microbatch")
    (run.directory / "fault_switch").touch()
    workers.wait_for_status("a0", lambda status: any(
        "has not returned" in worker["error"] for worker in status["workers"]), "b1 is hung")
    workers.wait_for_commits("a0")
    check_success(run_farpipe("fork", workers.get_address("a0"), "--secret-file",
                              workers.secret_path, "--set", "optimizer.learning_rate=0.001"))
    expected_count = count_commits(run, "a0") + 100
    workers.wait_for_status("a0", lambda status: count_commits(run, "a0") >= expected_count
                            or (status["seconds_since_commit"] or 0) > 25,
                            "100 steps commit or the last commit is 25 s old")
    assert count_commits(run, "a0") >= expected_count
