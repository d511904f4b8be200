"""Runs the commands of docs/walkthrough.md, as they are written there.

A directory stands in for each machine and for the bucket, and a small checkpoint for the download.
The run is endless until the last section, and has small steps with a ratio that they can reach.
"""

import json
import os
import random
import re
import shlex
import shutil
import subprocess

from fork_helpers import list_pins, read_commits, read_runs
from launched_run import (BINARY, REPOSITORY, TIMEOUT_SECONDS, check_success,
                          wait_until)
from run_layout import list_checkpoint_paths
from trained_run import PEER_PYTHON, TEXT_PATH, call_client, requires_transformers

pytestmark = requires_transformers

MANUAL = (REPOSITORY / "docs/walkthrough.md").read_text()
WORKER_NAMES = ["s0a", "s0b", "s1a", "s1b"]
FINAL_STEP = 103
SMALL_RUN = """steps = 1000000
microbatches = 2
sequence_length = 64
validation_microbatches = 1

[compression]
ratio = 2"""


def replace_texts(text, replacements):
    for original, replacement in replacements.items():
        assert original in text, f"the walkthrough no longer has {original!r}"
        text = text.replace(original, replacement)
    return text


class Walkthrough:
    def __init__(self, run):
        self.run = run
        self.processes = {}
        # Each test has its own loopback addresses, so the fixed port is free.
        prefix = f"127.{random.randrange(1, 255)}.{random.randrange(255)}"
        self.addresses = {name: f"{prefix}.{index + 1}:7400"
                          for index, name in enumerate(WORKER_NAMES)}
        self.text = replace_texts(MANUAL, {
            "198.51.100.1:7400": self.addresses["s0a"], "203.0.113.1:7400": self.addresses["s1a"],
            "s3://acme/runs/walkthrough": str(run.directory / "archive"),
            "steps = 200": SMALL_RUN, "\\\n": ""})
        self.commands = [line for block in self.list_blocks("sh") for line in block.splitlines()]

    def list_blocks(self, language):
        return re.findall(rf"```{language}\n(.*?)```", self.text, re.DOTALL)

    def get_directory(self, name="s0a"):
        return self.run.directory / name

    def pop_command(self, expected_prefix):
        assert self.commands[0].startswith(expected_prefix)
        return self.commands.pop(0)

    def run_command(self, command):
        script = f'farpipe() {{ {shlex.quote(BINARY)} "$@"; }}\n{command}'
        return subprocess.run(["bash", "-c", script], cwd=self.get_directory(), text=True,
                              capture_output=True, timeout=TIMEOUT_SECONDS)

    def run_next_command(self, expected_prefix):
        return check_success(self.run_command(self.pop_command(expected_prefix))).stdout

    def start_workers(self, command, names):
        for name in names:
            own_command = replace_texts(command, {
                "--name s0a --stage 0 --site east":
                    f"--name {name} --stage {name[1]} --site {['east', 'west'][int(name[1])]}",
                "--listen 0.0.0.0:7400": f"--listen {self.addresses[name]}",
                f"--advertise {self.addresses['s0a']}": f"--advertise {self.addresses[name]}"})
            self.processes[name] = self.run.start_process(
                [*shlex.split(own_command)[1:], "--machine", name, "--threads", 1],
                self.run.directory / f"{name}.log", cwd=self.get_directory(name))

    def kill_workers(self, names):
        for name in names:
            self.processes[name].kill()
        for name in names:
            self.processes.pop(name).wait()

    def wait_until(self, condition, description):
        return wait_until(condition, description, self.processes.values())

    def count_commits(self, name="s0a"):
        return len(read_commits(self.get_directory(name) / "state"))

    def wait_for_step(self, step, name="s0a"):
        self.wait_until(lambda: self.count_commits(name) >= step, f"{name} has step {step}")

    def finish_run(self):
        check_success(self.run_command(
            f"farpipe fork {self.addresses['s0a']} --secret-file secret --fork-at 100 "
            f"--set training.steps={FINAL_STEP} --set optimizer.learning_rate=0.0002"))
        processes = self.processes.values()
        wait_until(lambda: all(process.poll() is not None for process in processes), "all exit")
        assert [process.returncode for process in processes] == [0] * len(WORKER_NAMES)

    def find_final_holder(self, stage):
        """Returns the state directory of a replica that has saved the final step."""
        directories = [self.get_directory(f"s{stage}{replica}") / "state" for replica in "ab"]
        return next(directory for directory in directories
                    if list_checkpoint_paths(directory, step=FINAL_STEP, stage=stage, run_index=3))


def create_inputs(directory):
    checkpoint = directory / "smollm2"
    for name in ["text", "smollm2", "slow_tokenizer"]:
        (directory / name).mkdir(parents=True)
    shutil.copy(TEXT_PATH, directory / "text/license.txt")
    call_client("checkpoint_client.py", [
        ["create_weights", checkpoint, "llama", {"num_hidden_layers": 30}],
        ["create_slow_tokenizer", directory / "slow_tokenizer", checkpoint, TEXT_PATH]])


def test_the_commands_of_the_walkthrough_work_as_written(run, monkeypatch):
    monkeypatch.setenv("FARPIPE_PYTHON", PEER_PYTHON)
    walkthrough = Walkthrough(run)
    directory = walkthrough.get_directory()
    config_text, archive_text = walkthrough.list_blocks("toml")
    walkthrough.pop_command("pip install")
    walkthrough.pop_command("hf download")
    create_inputs(directory)
    walkthrough.run_next_command("farpipe prepare")
    (directory / "run.toml").write_text(config_text)
    assert "validation" in walkthrough.run_next_command("farpipe train")
    assert "s per step" in walkthrough.run_next_command("farpipe plan")

    walkthrough.run_next_command("(umask")
    for name in WORKER_NAMES[1:]:
        shutil.copytree(directory, walkthrough.get_directory(name))
    worker_command = walkthrough.pop_command("farpipe worker")
    walkthrough.start_workers(worker_command, WORKER_NAMES)
    for name in WORKER_NAMES:
        walkthrough.wait_for_step(1, name)
    status_command = walkthrough.pop_command("farpipe status")
    assert "s1b" in check_success(walkthrough.run_command(status_command)).stdout
    walkthrough.kill_workers(["s1b"])
    walkthrough.wait_for_step(walkthrough.count_commits() + 3)
    walkthrough.start_workers(worker_command, ["s1b"])
    walkthrough.wait_for_step(walkthrough.count_commits() + 1, "s1b")

    walkthrough.wait_for_step(100)
    walkthrough.run_next_command("farpipe pin")
    walkthrough.run_next_command("farpipe fork")
    assert "at step 100" in walkthrough.run_next_command("farpipe fork")

    walkthrough.kill_workers(WORKER_NAMES)
    for name in WORKER_NAMES:
        (walkthrough.get_directory(name) / "run.toml").write_text(config_text + archive_text)
    walkthrough.start_workers(worker_command, WORKER_NAMES)
    walkthrough.wait_until(
        lambda: re.search(r"Archive: +step \d{3}", walkthrough.run_command(status_command).stdout),
        "the archive has step 100")
    walkthrough.kill_workers(WORKER_NAMES)
    for name in WORKER_NAMES:
        shutil.rmtree(walkthrough.get_directory(name) / "state")
    walkthrough.start_workers(worker_command, WORKER_NAMES)
    walkthrough.wait_for_step(100)
    for name in WORKER_NAMES:
        walkthrough.wait_for_step(walkthrough.count_commits() + 1, name)
    assert len(read_runs(directory / "state")) == 3
    assert "100" in list_pins(directory / "state")

    def check_export():
        walkthrough.run_next_command("farpipe export")
        assert json.loads((directory / "model/config.json").read_text())["num_hidden_layers"] == 30

    check_export()
    walkthrough.finish_run()
    for stage in range(2):
        shutil.copytree(walkthrough.find_final_holder(stage), directory / f"copies/s{stage}a")
    for _ in range(2):
        shutil.rmtree(directory / "model")
        check_export()
    assert not walkthrough.commands
    (program,) = walkthrough.list_blocks("python")
    result = subprocess.run([PEER_PYTHON, "-c", program], cwd=directory, capture_output=True,
                            text=True, env={**os.environ, "HF_HUB_OFFLINE": "1"})
    assert "generated_text" in check_success(result).stdout
