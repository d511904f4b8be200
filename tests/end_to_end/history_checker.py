#!/usr/bin/python3
"""Checks a record of history_load.py against the promises, and exits with 1 after a violation.

Each violation starts with the promise's ID in journal/promises.md and the name of its check. P3 to
P5 follow from the equality of the digests. A request that fails is a violation only if no fault,
stop or other fork overlaps it or ended in the SETTLE_SECONDS before it.
"""

import argparse
import collections
import json
import pathlib
import re
import sys

SETTLE_SECONDS = 3
LONG_FAULT_SECONDS = 20
SEQUENCE_LENGTH = 32
FORK_PATTERN = re.compile(r"Run (\w+) is a fork of run (\w+) at step (\d+)")
UNMIRRORED_END_PATTERN = re.compile(
    r"The final step is in each of the sites [^.]*\."
    r" Step ([\d, ]+) is not mirrored[^.]*\."
)
PHASES = {
    "starting",
    "training",
    "stalled",
    "replaying",
    "mirroring",
    "finished",
    "paused",
    "not_running",
    "unresponsive",
}
STATUS_FIELDS = set("""format_version run_id forks reporter reporter_version phase waiting_for
    health alerts loss_creep last_commit last_computed final_step learning_rate tokens_seen epochs
    validation_loss validation_step step_seconds tokens_per_second seconds_since_commit is_overdue
    stages boundaries sites links relayed_links workers""".split())
Observation = collections.namedtuple("Observation", "request worker run_index step")


class Checker:
    def __init__(self, events):
        self.events, self.violations = events, []
        self.events_by_kind = collections.defaultdict(list)
        for event in events:
            self.events_by_kind[event["kind"]].append(event)
        self.cluster = self.list_events("cluster")[0]
        self.references, self.directories = self.list_events("reference"), self.list_events(
            "directory"
        )
        self.runs = max((directory["runs"] for directory in self.directories), key=len)
        if len(self.references) < max(len(self.runs), 1):
            raise ValueError(
                f"the record has {len(self.references)} reference runs, "
                f"expected {max(len(self.runs), 1)}"
            )
        self.run_indexes = {
            run["run_id"]: index for index, run in enumerate(self.runs or self.references)
        }
        self.commits = [
            {commit["step"]: commit for commit in reference["commits"]}
            for reference in self.references
        ]
        self.forks = []  # The acknowledged forks.
        for request in self.list_requests("fork"):
            run_id, parent_id, step = FORK_PATTERN.search(request["stdout"]).groups()
            names = {name for name, _, _ in self.cluster["layout"]}
            absent_names = set(
                re.findall(r"w\d+", request["stdout"].partition("reach the others: ")[2])
            )
            unlisted_count = len(names - absent_names) - int(
                re.search(r"(\d+) workers have", request["stdout"])[1]
            )
            self.forks.append(
                {
                    **request,
                    "run_id": run_id,
                    "run_index": self.run_indexes.get(run_id),
                    "fork_step": int(step),
                    "absent": (
                        names - set(request["targets"]) | absent_names
                        if unlisted_count
                        else absent_names
                    ),
                }
            )
        self.observations = []
        self.disturbances = self.list_disturbances()

    def list_events(self, kind):
        return self.events_by_kind[kind]

    def list_requests(self, *commands, is_successful=True):
        return [
            event
            for event in self.list_events("request")
            if event["command"] in commands and (event["status"] == 0) == is_successful
        ]

    def add_violation(self, check, event, message):
        self.violations.append(
            (check, f"t={event.get('start', event['time']) - self.cluster['time']:.2f} {message}")
        )

    def list_disturbances(self):
        intervals = [(self.cluster["time"], self.cluster["time"] + 5)]
        for fault in self.list_events("fault"):
            repair_times = [
                repair["time"]
                for repair in self.list_events("repair")
                if repair["time"] > fault["time"]
                and (repair["fault"], repair["workers"]) == (fault["fault"], fault["workers"])
            ]
            intervals.append((fault["time"], min(repair_times, default=float("inf"))))
        for stop in self.list_requests("stop"):
            intervals.append((stop["start"], stop["end"] + 9))
        intervals += [
            (event["time"], float("inf"))
            for event in self.list_events("exit")
            if event["status"] == 1
        ]
        intervals += [
            (event["time"], event["time"] + 30)
            for event in self.list_events("disk")
            if event["only_copies"]
        ]
        intervals += [
            (fork["start"], fork["end"] + 5)
            for fork in self.list_events("request")
            if fork.get("is_restart")
        ]
        intervals += [
            (fork["start"], float("inf"))
            for fork in self.forks
            if "training.steps" in fork["settings"]
        ]
        return intervals

    def is_undisturbed(self, request):
        return not any(
            start <= request["end"] and request["start"] <= end + SETTLE_SECONDS
            for start, end in self.disturbances
        )

    def has_disk_fault(self, names, start_time, end_time):
        return any(
            event["worker"] in names and start_time <= event["time"] <= end_time + 1
            for event in self.list_events("disk")
        )

    def find_computing_run(self, run_index, step):
        while run_index > 0 and step <= self.references[run_index]["fork_step"]:
            run_index = self.references[run_index]["parent_index"]
        return run_index

    def get_commit(self, run_index, step):
        return self.commits[self.find_computing_run(run_index, step)].get(step)

    def get_required_run(self, request, names):
        """Returns the newest fork that one of the workers `names` acknowledged before `request`."""
        return max(
            (
                fork["run_index"] or 0
                for fork in self.forks
                if fork["end"] < request["start"]
                and any(
                    name not in fork["absent"]
                    and not self.has_disk_fault([name], fork["start"], request["end"])
                    for name in names
                )
            ),
            default=0,
        )

    def check_commit(self, check, event, run_index, commit):
        expected = self.get_commit(run_index, commit["step"])
        if expected is None or any(
            commit[key] != expected.get(key)
            for key in ("digest", "loss", "validation_loss")
            if commit.get(key) is not None
        ):
            self.add_violation(check, event, f"run {run_index}: got {commit}, expected {expected}")

    def check_references(self):
        for run, reference in zip(self.runs, self.references):
            if run["run_id"] != reference["run_id"]:
                self.add_violation(
                    "P45 fork_id",
                    reference,
                    f"run {reference['index']} differs from train's: {reference['message']}",
                )

    def check_statuses(self):
        for request in self.list_requests("status", "metrics"):
            reply = request["reply"]
            if request["command"] == "metrics":
                run_id, phase = re.search(r'run_id="(\w*)",phase="(\w+)"', " ".join(reply)).groups()
                step = int(float(reply.get("farpipe_committed_step", 0)))
                commits = [{"step": step, "loss": float(reply["farpipe_loss"])}] if step else []
                worker, speed, check = (
                    request["targets"][0],
                    float(reply.get("farpipe_tokens_per_second", 0)),
                    "P70",
                )
            else:
                run_id, phase, step = (
                    reply["run_id"],
                    reply["phase"],
                    (reply["last_commit"] or {}).get("step", 0),
                )
                commits = list(filter(None, [reply["last_commit"], reply["last_computed"]]))
                if reply["validation_loss"] is not None:
                    commits.append(
                        {
                            "step": reply["validation_step"],
                            "validation_loss": reply["validation_loss"],
                        }
                    )
                worker, speed, check = (
                    reply["reporter"] or request["targets"][0],
                    reply["tokens_per_second"],
                    "P65",
                )
                self.check_status_fields(request, reply)
            if phase == "stalled" and speed:
                self.add_violation(
                    "P66 speed", request, f"tokens_per_second is {speed} while stalled"
                )
            if phase == "starting" and not step:
                continue
            is_mixed = (
                phase in ("not_running", "unresponsive")
                and step
                and self.run_indexes.get(run_id)
                and any(
                    (self.get_commit(index, step) or {}).get("digest")
                    == commits[0].get("digest")
                    != (self.get_commit(self.run_indexes[run_id], step) or {}).get("digest")
                    for index in range(self.run_indexes[run_id])
                )
            )
            if is_mixed:
                self.add_violation(
                    "P41 abandoned_status",
                    request,
                    f"{worker} reports run {run_id} with an earlier run's step {step}",
                )
                continue
            if (run_index := self.run_indexes.get(run_id)) is None:
                if step:
                    self.add_violation(
                        f"{check} unknown_run", request, f"{worker} reports run {run_id} ({phase})"
                    )
                continue
            token_count = reply.get("tokens_seen")
            if (
                token_count is not None
                and step
                and token_count
                not in (self.count_tokens(run_index, commit["step"]) for commit in commits[:2])
            ):
                self.add_violation(
                    "P65 tokens_seen",
                    request,
                    f"got {token_count} at step {step} of run {run_index}, "
                    f"expected {self.count_tokens(run_index, step)}",
                )
            for commit in commits:
                self.check_commit(f"P1 {request['command']}_commit", request, run_index, commit)
            if run_index < (required_index := self.get_required_run(request, [worker])):
                self.add_violation(
                    f"P43 stale_run_{request['command']}",
                    request,
                    f"{worker} reports run {run_index} ({phase}) "
                    f"after it acknowledged fork {required_index}",
                )
            self.observations.append(Observation(request, worker, run_index, step))

    def check_status_fields(self, request, reply):
        if reply["phase"] not in PHASES or STATUS_FIELDS - set(reply):
            self.add_violation(
                "P65 fields",
                request,
                f"phase {reply['phase']}, missing {STATUS_FIELDS - set(reply)}",
            )
        if reply["phase"] == "stalled" and not (
            reply["waiting_for"] and any(a["kind"] == "stalled" for a in reply["alerts"])
        ):
            self.add_violation(
                "P18 stall_cause", request, f"stalled without a cause: {reply['alerts']}"
            )
        if reply["is_overdue"] and reply["tokens_per_second"]:
            self.add_violation("P66 speed", request, "tokens_per_second is not 0 while overdue")
        if reply["phase"] in ("not_running", "finished", "paused") and self.is_undisturbed(request):
            self.add_violation(
                "P65 wrong_phase", request, f"phase is {reply['phase']} while all workers run"
            )
        for alert in reply["alerts"]:
            if alert["kind"] == "worker_excluded" or (
                alert["kind"] == "pin_lost"
                and not self.list_events("disk")
                and all(
                    self.is_snapshot(int(step)) for step in re.findall(r"\d+", alert["message"])
                )
            ):
                self.add_violation(f"P67 false_{alert['kind']}", request, alert["message"])

    def check_unreachable_workers(self):
        """A worker that has been down for SETTLE_SECONDS is listed as unreachable."""
        for event in self.list_events("exit"):
            name = event["worker"]
            restart_time = min(
                (
                    start["time"]
                    for start in self.list_events("start")
                    if start["worker"] == name and start["time"] > event["time"] - 0.5
                ),
                default=event["time"],
            )
            for request in self.list_requests("status"):
                states = {worker["name"]: worker["state"] for worker in request["reply"]["workers"]}
                if (
                    event["time"] + SETTLE_SECONDS < request["start"]
                    and request["end"] < restart_time
                    and (
                        request["reply"]["phase"] in ("training", "stalled")
                        and states.get(name) != "unreachable"
                    )
                ):
                    self.add_violation(
                        "P67 dead_worker_" + ("listed_alive" if name in states else "unlisted"),
                        request,
                        f"{name} is down, but {request['reply']['reporter']} lists {states}",
                    )

    def check_archives(self):
        """`--run N` answers from the lineage of run N, and every abandoned pin is kept."""
        for event in self.list_events("archive_export"):
            commit = (
                self.get_commit(event["run_index"], event["reply"]["step"])
                if event["status"] == 0
                else None
            )
            if commit and commit["digest"] != event["reply"]["digest"]:
                self.add_violation(
                    "P40 archive_export",
                    event,
                    f"{event['source']} step {commit['step']} is from another run",
                )
        pins = [request for request in self.list_requests("pin") if request.get("step")]
        destroyed_steps = {
            entry[0] for event in self.list_events("disk") for entry in event["only_copies"]
        }
        stored_states = {
            tuple(entry)
            for directory in self.directories
            for entries in [directory["checkpoints"], *directory["pinned"].values()]
            for entry in entries
        }
        for pin in pins if self.has_finished() else []:
            step = pin["step"]
            is_removed = any(
                other["removes"] and other["step"] == step and other["end"] > pin["start"] - 10
                for other in pins
            )
            indexes = {
                self.find_computing_run(index, step) for index in self.list_candidate_runs(pin)
            }
            if (
                is_removed
                or not self.is_snapshot(step)
                or step in destroyed_steps
                or len(indexes) != 1
                or self.may_be_destroyed(pin)
            ):
                continue
            states = {
                tuple(entry)
                for entry in self.references[indexes.pop()]["states"]
                if entry[0] == step
            }
            if states - stored_states:
                self.add_violation(
                    "P40 pinned_state_missing",
                    pin,
                    f"step {step}: no worker has stages "
                    f"{[entry[1] for entry in states - stored_states]}",
                )

    def check_crash_states(self):
        """After a crash of all workers, the disks hold every reported commit and the last state."""
        for event in self.list_events("crash_state"):
            run_index = max(max(store["run_count"] for store in event["stores"].values()) - 1, 0)
            stores = {
                name: store
                for name, store in event["stores"].items()
                if max(store["run_count"] - 1, 0) == run_index
            }
            if self.has_disk_fault(event["stores"], 0, event["time"]):
                continue
            step = max(store["step"] for store in stores.values())
            observed_step = self.get_observed_step(
                {"start": event["time"], "end": event["time"]}, run_index, stores
            )
            if step < observed_step:
                self.add_violation(
                    "P2 lost_commit",
                    event,
                    f"the logs of run {run_index} end at {step}, but {observed_step} was reported",
                )
            is_origin = step <= self.references[run_index]["fork_step"]
            for state in [] if is_origin else self.references[run_index]["states"]:
                copy_count = sum(state in store["checkpoints"] for store in stores.values())
                required_count = (
                    2
                    if self.is_undisturbed({"start": event["time"] - 2, "end": event["time"] - 1.5})
                    else 1
                )
                if state[0] == step and copy_count < required_count:
                    self.add_violation(
                        "P7 one_copy" if copy_count else "P2 unsaved_commit",
                        event,
                        f"stage {state[1]} of step {step} of run {run_index} "
                        f"is on {copy_count} disks",
                    )

    def check_active_pins(self):
        """Every active pin was requested, and not removed by a later request to the same worker."""
        pins = [
            request
            for request in self.list_events("request")
            if request["command"] == "pin" and request.get("step")
        ]
        names = {name for directory in self.directories for name in directory["pins"]}
        has_damaged_policy = any(
            event.get("path") == "retention" for event in self.list_events("disk")
        )
        for name in [] if has_damaged_policy else names:
            if not name.endswith(".removed") and not any(
                pin["step"] == int(name.split("-")[0]) for pin in pins
            ):
                self.add_violation("P38 unrequested_pin", self.directories[0], name)
        for removal in (
            pin
            for pin in pins
            if pin["removes"] and pin["status"] == 0 and not self.may_be_destroyed(pin)
        ):
            if not any(
                name.startswith(f"{removal['step']}-") and name.endswith(".removed")
                for name in names
            ):
                self.add_violation(
                    "P39 lost_removal",
                    removal,
                    f"no directory has the removal of step {removal['step']}",
                )

    def count_tokens(self, run_index, step):
        if step == 0:
            return 0
        run_index = self.find_computing_run(run_index, step)
        settings = (
            dict(line.split(" = ") for line in self.runs[run_index]["definition"])
            if self.runs
            else self.cluster["settings"]
        )
        reference = self.references[run_index]
        return (
            self.count_tokens(reference["parent_index"], reference["fork_step"])
            + (step - reference["fork_step"])
            * int(settings["training.microbatches"])
            * SEQUENCE_LENGTH
        )

    def may_be_destroyed(self, pin):
        """Whether later disk faults hit every worker that had the pin's file."""
        names = (
            pin["targets"]
            if "warning" in pin["stderr"]
            else [name for name, _, _ in self.cluster["layout"]]
        )
        return all(self.has_disk_fault([name], pin["start"] - 5, float("inf")) for name in names)

    def is_snapshot(self, step):
        """The pin of any other step of a live run may arrive too late (W9)."""
        return step % self.cluster["settings"]["checkpoint.snapshot_every"] == 0

    def list_candidate_runs(self, request):
        """Returns the indexes of the runs that the request's first target may have been in."""
        return range(
            self.get_required_run(request, request["targets"][:1]),
            1
            + max(
                (fork["run_index"] or 0 for fork in self.forks if fork["start"] < request["end"]),
                default=0,
            ),
        )

    def check_monotonic_steps(self):
        """A worker with an intact disk never reports an earlier commit of a run than before."""
        for later in self.observations:
            earlier = max(
                (
                    other
                    for other in self.observations
                    if other.request["end"] < later.request["start"]
                    and (other.worker, other.run_index) == (later.worker, later.run_index)
                    and not self.has_disk_fault(
                        [later.worker], other.request["start"], later.request["end"]
                    )
                ),
                key=lambda other: other.step,
                default=None,
            )
            if earlier and later.step < earlier.step:
                check = "P65 commit_regression_to_0" if later.step == 0 else "P2 commit_regression"
                self.add_violation(
                    check,
                    later.request,
                    f"{later.worker} reports step {later.step} of run {later.run_index} "
                    f"({later.request['reply'].get('phase')}) after step {earlier.step}",
                )

    def get_observed_step(self, request, run_index, names):
        """Returns the newest commit of a run that a worker in `names` reported before `request`."""
        return max(
            (
                observation.step
                for observation in self.observations
                if observation.request["end"] < request["start"]
                and observation.run_index == run_index
                and observation.worker in names
                and not self.has_disk_fault(
                    [observation.worker], observation.request["start"], request["end"]
                )
            ),
            default=0,
        )

    def names_pin(self, request, run_index):
        """Whether --step names a step that was pinned while the line of run `run_index` had it."""
        return bool(request["step"]) and any(
            pin.get("step") == request["step"]
            and not pin["removes"]
            and pin["start"] < request["end"]
            and self.get_required_run(pin, pin["targets"]) <= run_index
            and not any(
                fork["run_index"] == self.find_computing_run(run_index, request["step"])
                and fork["start"] > pin["end"]
                for fork in self.forks
            )
            for pin in self.list_requests("pin")
        )

    def check_models(self):
        for request in self.list_requests("export", "evaluate", "generate"):
            command, reply = request["command"], request.get("reply")
            step = request["step"] or reply["step"]
            results = [
                self.references[self.find_computing_run(index, step)]["results"].get(
                    f"{command} {step}"
                )
                for index in range(len(self.references))
            ]
            matches = [
                index
                for index, result in enumerate(results)
                if result == (reply or request["stdout"])
            ]
            required_index = self.get_required_run(request, request["targets"])
            source = "address" if request["by_address"] else "directory"
            description = f"{command} of step {step} by {source}"
            if not matches:
                self.add_violation(
                    f"P92 wrong_{command}",
                    request,
                    f"{description} equals no reference: {reply or request['stdout']}",
                )
            elif max(matches) < required_index and not self.names_pin(request, max(matches)):
                self.add_violation(
                    "P92 abandoned_model",
                    request,
                    f"{description} is from run {matches}, after fork {required_index}",
                )
            elif not request["step"] and all(
                step < self.get_observed_step(request, index, request["targets"])
                for index in matches
                if index >= required_index
                and not any(
                    fork["run_index"] == index and fork["start"] > request["end"]
                    for fork in self.forks
                )
            ):
                self.add_violation(
                    "P92 stale_model",
                    request,
                    f"{description} precedes a commit that its source had reported",
                )
            if command == "evaluate" and matches:
                expected = (self.get_commit(matches[0], step) or {}).get(
                    "validation_loss", reply["loss"]
                )
                if reply["loss"] != expected:
                    self.add_violation(
                        "P93 validation_loss", request, f"got {reply['loss']}, expected {expected}"
                    )

    def check_failures(self):
        for request in self.list_requests("verify", is_successful=False):
            has_damage = any(
                event["fault"] == "damage" and event["time"] < request["end"] + 1
                for event in self.list_events("disk")
            )
            if (
                request["status"] == 1
                and not re.search("is neither|does not exist", request["stderr"])
                and not has_damage
            ):
                self.add_violation(
                    "P74 false_violation",
                    request,
                    " ".join(re.findall("violation: .*", request["stdout"])[:2])
                    + request["stderr"],
                )
        for request in self.list_requests(
            "status", "export", "evaluate", "generate", "fork", "pin", "stop", is_successful=False
        ):
            follows_fork = any(
                fork["start"] < request["end"] and request["start"] < fork["end"] + 1
                for fork in self.forks
            )
            if request["status"] != 1 and request["status"] != 105:
                self.add_violation(
                    "P106 client_crash",
                    request,
                    f"{request['command']} ended with {request['status']}: {request['stderr']}",
                )
            elif self.is_undisturbed(request) and not request.get("step"):
                self.add_violation(
                    "P92 failure_near_fork" if follows_fork else "P92 failure",
                    request,
                    f"{request['command']}: {request['stderr'].strip()[-250:]!r}",
                )

    def check_forks(self):
        for fork in self.forks:
            if fork["run_index"] is None:
                self.add_violation(
                    "P43 lost_fork",
                    fork,
                    f"no directory has the acknowledged fork {fork['run_id']}",
                )
                continue
            parent_index = fork["run_index"] - 1
            observed_step = max(
                self.get_observed_step(fork, parent_index, fork["targets"]),
                self.references[parent_index]["fork_step"],
            )
            if fork["step"] and fork["step"] != fork["fork_step"]:
                self.add_violation(
                    "P48 fork_step", fork, f"asked for step {fork['step']}, got {fork['fork_step']}"
                )
            if not fork["step"] and fork["fork_step"] < observed_step:
                self.add_violation(
                    "P41 silent_rollback",
                    fork,
                    f"fork {fork['run_index']} without --fork-at starts at step "
                    f"{fork['fork_step']} after the commit of step {observed_step}; "
                    f"absent: {fork['absent']}",
                )
        acknowledged_ids = {fork["run_id"] for fork in self.forks}
        for run in self.runs[1:]:
            if run["run_id"] not in acknowledged_ids and not self.list_events("fault"):
                self.add_violation(
                    "P42 refused_fork_exists",
                    self.cluster,
                    f"run {run['run_id']} was never acknowledged",
                )

    def check_stops(self):
        for request in self.list_requests("stop"):
            stopped = next(
                event for event in self.list_events("stopped") if event["time"] > request["end"]
            )
            is_undisturbed = not any(
                start <= stopped["time"] and request["start"] <= end + SETTLE_SECONDS
                for start, end in self.disturbances
                if start != request["start"]
            )
            unreported = [name for name in stopped["running"] if name not in request["stdout"]]
            if unreported and is_undisturbed:
                self.add_violation(
                    "P52 survives_stop",
                    request,
                    f"{unreported} still run after: {request['stdout'].strip()}",
                )
            match = re.search(r"after step (\d+)", request["stdout"])
            has_fork = any(
                fork["start"] < stopped["time"] and request["start"] < fork["end"] + 1
                for fork in self.forks
            )
            if match and not has_fork and int(match[1]) > max(stopped["steps"].values()):
                self.add_violation(
                    "P52 stop_step",
                    request,
                    f"{request['stdout'].strip()} but the logs end at {stopped['steps']}",
                )
            computed_step = max(
                (
                    status["reply"]["last_computed"]["step"]
                    for status in self.list_requests("status")
                    if request["start"] - 1 < status["end"] < request["start"]
                    and status["reply"]["last_computed"]
                ),
                default=0,
            )
            if match and not has_fork and is_undisturbed and int(match[1]) < computed_step:
                self.add_violation(
                    "P52 unsaved_steps",
                    request,
                    f"{request['stdout'].strip()} after step {computed_step} was computed",
                )

    def is_valid_end(self, exit_event):
        """Status 5 is right only for steps of which a disk fault has destroyed the last copy."""
        match = UNMIRRORED_END_PATTERN.fullmatch(exit_event["last_line"])
        if exit_event["status"] != 5 or not match:
            return exit_event["status"] == 0
        return set(map(int, match[1].split(", "))) <= {
            entry[0] for event in self.list_events("disk") for entry in event["only_copies"]
        }

    def check_exits(self):
        for event in self.list_events("exit"):
            start_time = next(
                start["time"] for start in self.list_events("start") if start["pid"] == event["pid"]
            )
            follows_stop = any(
                request["start"] < event["time"] and start_time < request["end"]
                for request in self.list_events("request")
                if request["command"] == "stop"
            )
            follows_final_fork = any(
                "training.steps" in fork["settings"] and fork["start"] < event["time"]
                for fork in self.forks
            )
            if not (
                event["status"] in (-9, -15)
                or (event["status"] == 3 and follows_stop)
                or (self.is_valid_end(event) and follows_final_fork)
            ):
                check = (
                    "P39 lock_conflict"
                    if "in use by another process" in event["last_line"]
                    else "P72 exit_status"
                )
                self.add_violation(
                    check,
                    event,
                    f"{event['worker']} exited with {event['status']}: {event['last_line']}",
                )

    def check_progress(self):
        for event in self.list_events("progress"):
            if not event["is_advancing"]:
                self.add_violation(
                    "P17 no_progress",
                    event,
                    str(
                        {
                            name: status
                            and (
                                status["run_id"][:6],
                                status["phase"],
                                (status["last_commit"] or {}).get("step"),
                                status["waiting_for"],
                            )
                            for name, status in event["statuses"].items()
                        }
                    ),
                )
            elif alerts := {
                alert["message"]
                for status in event["statuses"].values()
                for alert in status["alerts"]
                if alert["kind"] == "history_unmirrored"
            }:
                self.add_violation("P37 never_mirrored", event, str(alerts))
        for event in self.list_events("finish"):
            if not set(event["statuses"].values()) <= {0, 5}:  # check_exits judges status 5.
                self.add_violation(
                    "P13 no_finish",
                    event,
                    f"exit statuses {event['statuses']}: "
                    + str(
                        [
                            status and (status["phase"], status["waiting_for"])
                            for status in event["status"] or []
                        ]
                    ),
                )

    def check_progress_during_faults(self):
        """During one long fault, the remaining workers advance if they cover every stage."""
        stage_count = len(self.cluster["settings"]["model.layers_per_stage"])
        for fault in self.list_events("fault"):
            end_time = next(end for start, end in self.disturbances if start == fault["time"])
            stages = {
                name: stage
                for name, _, stage in self.cluster["layout"]
                if name not in fault["workers"]
            }
            has_all_stages = None in stages.values() or len(set(stages.values())) == stage_count
            overlap_count = sum(
                start < end_time and fault["time"] < end for start, end in self.disturbances
            )
            if (
                end_time - fault["time"] < LONG_FAULT_SECONDS
                or not has_all_stages
                or overlap_count > 1
            ):
                continue
            steps_by_run = collections.defaultdict(set)
            for observation in self.observations:
                if (
                    observation.worker in stages
                    and fault["time"] + SETTLE_SECONDS < observation.request["start"] < end_time
                ):
                    steps_by_run[observation.run_index].add(observation.step)
            if steps_by_run and max(map(len, steps_by_run.values())) < 2:
                self.add_violation(
                    "P17 stall_during_fault",
                    fault,
                    f"{fault['fault']} of {fault['workers']}: {dict(steps_by_run)}",
                )

    def has_finished(self):
        return any(
            set(event["statuses"].values()) <= {0, 5} for event in self.list_events("finish")
        )

    def check_directories(self):
        for directory in self.directories:
            name, run_index = directory["worker"], max(len(directory["runs"]) - 1, 0)
            run_ids = [run["run_id"] for run in directory["runs"]]
            if run_ids != [run["run_id"] for run in self.runs[: len(run_ids)]]:
                self.add_violation(
                    "P46 conflicting_forks", directory, f"{name} has another history"
                )
                continue
            if any(
                event["worker"] == name and event.get("path") == "commits.jsonl"
                for event in self.list_events("disk")
            ):
                continue  # Only a torn end of that file is restored.
            for index, commits in [
                (run_index, directory["commits"]),
                *directory["parent_commits"].items(),
            ]:
                for commit in commits:
                    self.check_commit("P1 logged_commit", directory, int(index), commit)
            steps = [commit["step"] for commit in directory["commits"]]
            if self.has_finished() and steps != list(
                range(1, self.list_events("finish")[0]["final_step"] + 1)
            ):
                missing_steps = sorted(
                    set(range(1, self.list_events("finish")[0]["final_step"] + 1)) - set(steps)
                )
                self.add_violation(
                    "P41 incomplete_history",
                    directory,
                    f"{name}: commits.jsonl has {len(steps)} lines, "
                    f"and lacks {len(missing_steps)} steps: "
                    f"{missing_steps[:3]} to {missing_steps[-3:]}",
                )
            for step, stage, digest in directory["checkpoints"]:
                states = self.references[self.find_computing_run(run_index, step)]["states"]
                if step in steps and [step, stage, digest] not in states:
                    self.add_violation(
                        "P1 checkpoint",
                        directory,
                        f"{name}: stage {stage} of step {step} differs from train's",
                    )

    def list_holder_sites(self, step, stage):
        sites = {name: site for name, site, _ in self.cluster["layout"]}
        return {
            sites[directory["worker"]]
            for directory in self.directories
            if any(entry[:2] == [step, stage] for entry in directory["checkpoints"])
        }

    def check_retention(self):
        if not self.has_finished():
            return
        finish = self.list_events("finish")[0]
        for request in self.list_requests("export"):
            step = request["reply"]["step"]
            is_newest = request["start"] > finish["time"] and not request["step"]
            if is_newest and step != finish["final_step"]:
                message = f"export from {request['targets']} has step {step}"
                self.add_violation("P13 final_export", request, message)
        for request in self.list_requests("export", is_successful=False):
            if request["start"] > self.list_events("end")[0]["time"] and not request["step"]:
                self.add_violation(
                    "P13 released_site",
                    request,
                    f"export from {request['targets']}: {request['stderr'].strip()}",
                )
        last_index, stage_count = len(self.references) - 1, len(
            self.cluster["settings"]["model.layers_per_stage"]
        )
        required_steps = {self.list_events("finish")[0]["final_step"]: "P13 final_step"}
        index = last_index
        while index > 0:
            required_steps[self.references[index]["fork_step"]] = "P35 origin"
            index = self.references[index]["parent_index"]
        pins = [request for request in self.list_requests("pin") if request.get("step")]
        for pin in pins:
            step = pin["step"]
            is_removed = any(
                other["removes"] and other["step"] == step and other["end"] > pin["start"] - 10
                for other in pins
            )
            is_in_line = all(
                self.find_computing_run(index, step) == self.find_computing_run(last_index, step)
                for index in self.list_candidate_runs(pin)
            )
            if (
                is_removed
                or self.may_be_destroyed(pin)
                or not is_in_line
                or not self.is_snapshot(step)
            ):
                continue
            required_steps[step] = "P39 pin"
            for directory in self.directories:
                names = [entry for entry in directory["pins"] if entry.startswith(f"{step}-")]
                if not any(
                    not entry.endswith(".removed") and entry + ".removed" not in names
                    for entry in names
                ):
                    self.add_violation(
                        "P39 lost_pin", pin, f"{directory['worker']} lacks the pin of step {step}"
                    )
        destroyed_states = {
            tuple(entry[:2]) for event in self.list_events("disk") for entry in event["only_copies"]
        }
        for step, check in required_steps.items():
            for stage in range(stage_count):
                if len(sites := self.list_holder_sites(step, stage)) < 2 and (
                    sites or (step, stage) not in destroyed_states
                ):
                    self.add_violation(
                        f"{check}_{'unmirrored' if sites else 'deleted'}",
                        self.directories[0],
                        f"stage {stage} of step {step} is in the sites {sorted(sites)}",
                    )

    def find_violations(self):
        for check in (
            self.check_references,
            self.check_statuses,
            self.check_monotonic_steps,
            self.check_models,
            self.check_failures,
            self.check_forks,
            self.check_stops,
            self.check_exits,
            self.check_progress,
            self.check_directories,
            self.check_retention,
            self.check_unreachable_workers,
            self.check_archives,
            self.check_crash_states,
            self.check_active_pins,
            self.check_progress_during_faults,
        ):
            check()
        for event in self.list_events("harness_error"):
            self.add_violation("harness error", event, event["text"][-400:])
        return self.violations


def report_violations(record_path):
    """Prints the number of requests and faults, and each violation. Returns the exit status."""
    events = [json.loads(line) for line in record_path.read_text().splitlines()]
    checker = Checker(events)
    violations = checker.find_violations()
    counts = collections.Counter(
        event.get("command") or event["fault"]
        for event in events
        if event["kind"] in ("request", "fault")
    )
    print("Checked:", ", ".join(f"{count} {name}" for name, count in sorted(counts.items())))
    for check, message in violations:
        print(f"{check}: {message}")
    print(f"{len(violations)} violations in {record_path}")
    return int(bool(violations))


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("record", type=pathlib.Path)
    sys.exit(report_violations(parser.parse_args().record))
