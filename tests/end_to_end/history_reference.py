"""Repeats the runs of a history_load.py record with `farpipe train`, for the expected answers."""

import json
import re
import shutil
import signal
import subprocess

from history_cluster import (
    GENERATE_ARGUMENTS,
    describe_export,
    list_checkpoints,
    read_intact_commits,
)
from launched_run import BINARY, check_success, run_farpipe

# The reference is queried this often, because it retains only the last 1,000 steps.
SEGMENT_STEPS = 800


def copy_origin(source, target, step):
    """Copies an output directory with only the checkpoints of `step`, unless `target` exists."""
    prefix = f"step{step:09}-"
    if not target.exists():
        shutil.copytree(source, target, ignore=lambda _, names: [
            name for name in names if name.endswith(".checkpoint") and not name.startswith(prefix)])


class ReferenceRecorder:
    def __init__(self, load):
        self.directory, self.config_path = load.directory, load.cluster.run.config_path
        self.events, self.record_event = load.events, load.record_event

    def list_observed_steps(self, runs):
        """Returns, for each run's index, the greatest step that the reference must reach."""
        last_steps = [1] * len(runs)
        indexes = {run["run_id"]: index for index, run in enumerate(runs)}

        def add_step(index, step):
            if index is not None and index < len(runs):
                last_steps[index] = max(last_steps[index], step)

        for run in runs:
            add_step(run["parent_index"], run["fork_step"])
        for event in self.events:
            if event["kind"] == "directory":
                for index, commits in [
                    *event["parent_commits"].items(),
                    (max(len(event["runs"]) - 1, 0), event["commits"]),
                ]:
                    add_step(
                        int(index) if str(index).isdigit() else None,
                        commits[-1]["step"] if commits else 0,
                    )
            elif event.get("command") == "status" and event.get("reply", {}).get("last_computed"):
                add_step(
                    indexes.get(event["reply"]["run_id"]), event["reply"]["last_computed"]["step"]
                )
        return last_steps

    def train_reference(self, output, last_step):
        command = [
            BINARY,
            "train",
            self.config_path,
            "--output",
            output,
            "--threads",
            1,
            "--set",
            "checkpoint.keep_last=1000",
            "--set",
            "checkpoint.commit_every=1",
        ]
        process = subprocess.Popen(
            list(map(str, command)), stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True
        )
        lines = []
        for line in process.stdout:
            lines.append(line)
            if (match := re.match(r"step (\d+)/", line)) and int(match[1]) >= last_step:
                process.send_signal(signal.SIGTERM)
                break
        process.communicate()
        return "".join(lines[-3:])

    def record_reference(self):
        directories = [event for event in self.events if event["kind"] == "directory"]
        runs = max((event["runs"] for event in directories), key=len) or [
            {"run_id": None, "parent_index": 0, "fork_step": 0}
        ]
        last_steps = self.list_observed_steps(runs)
        root = self.directory / "reference"
        fork_requests = {
            str(event["settings"]["optimizer.learning_rate"]): event
            for event in self.events
            if event.get("command") == "fork"
        }
        requests = [
            event
            for event in self.events
            if event.get("command") in ("export", "evaluate", "generate") and event["status"] == 0
        ]
        settings = {}
        try:
            for index, run in enumerate(runs):
                output = root / str(index)
                if index > 0:
                    # P45: the origin's settings and the requested ones apply, not the stored ones.
                    rate = next(
                        line.split(" = ")[1]
                        for line in run["definition"]
                        if line.startswith("optimizer.learning_rate ")
                    )
                    # Without --fork-at, a fork that has no commit yet passes on its changes.
                    if fork_requests[rate]["step"] or run["parent_index"] == index - 1:
                        settings = {}
                    settings.update(fork_requests[rate]["settings"])
                    check_success(
                        run_farpipe(
                            "fork",
                            output,
                            "--fork-at",
                            run["fork_step"],
                            *(f"--set={key}={value}" for key, value in settings.items()),
                        )
                    )
                results, states = {}, set()
                last_step = max(last_steps[index], run["fork_step"]) + 15
                for step in [*range(run["fork_step"], last_step, SEGMENT_STEPS)[1:], last_step]:
                    message = self.train_reference(output, step)
                    commits = {
                        commit["step"]: commit
                        for commit in read_intact_commits(output / "commits.jsonl")
                        if commit["step"] > run["fork_step"]
                    }
                    self.add_results(output, requests, commits, results)
                    states.update(map(tuple, list_checkpoints(output / "state")))
                    for later_index, later in enumerate(runs[index + 1:], index + 1):
                        if later["parent_index"] == index and later["fork_step"] in commits:
                            copy_origin(output, root / str(later_index), later["fork_step"])
                self.record_event(
                    "reference",
                    index=index,
                    parent_index=run["parent_index"],
                    fork_step=run["fork_step"],
                    message=message,
                    run_id=json.loads((output / "run.json").read_text())["run_id"],
                    results=results,
                    commits=list(commits.values()),
                    states=[list(entry) for entry in sorted(states) if entry[0] > run["fork_step"]],
                )
        finally:
            shutil.rmtree(root, ignore_errors=True)

    def add_results(self, output, requests, commits, results):
        """Adds the answers to the `requests` that concern `commits` and are not in `results`."""
        for request in requests:
            step = request["step"] or request["reply"]["step"]
            key = f"{request['command']} {step}"
            if step in commits and key not in results and (
                request["command"] == "generate"
                or commits[step]["digest"] == request["reply"]["digest"]
            ):
                results[key] = self.query_reference(output, request["command"], step)

    def query_reference(self, output, command, step):
        arguments = {
            "export": ["--output", self.directory / "export"],
            "evaluate": ["--threads", 1],
            "generate": GENERATE_ARGUMENTS,
        }
        result = run_farpipe(command, output, "--step", step, *arguments[command])
        if result.returncode != 0:
            return {"error": result.stderr}
        if command == "export":
            return describe_export(self.directory / "export")
        return json.loads(result.stdout) if command == "evaluate" else result.stdout
