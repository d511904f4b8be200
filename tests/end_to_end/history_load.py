#!/usr/bin/python3
"""Runs seeded faults and concurrent requests against real workers, and checks their history.

OUTPUT/record.jsonl gets every request with its times and reply, every fault and worker exit, the
final content of the state directories, and the results of `farpipe train` with the same forks.
history_checker.py then checks it, and the exit status is 1 if it finds a violation. The seed fixes
the cluster and the random choices, but not the timing. FARPIPE_BINARY names the program.
"""

import argparse
import contextlib
import json
import os
import random
import re
import shutil
import signal
import subprocess
import sys
import threading
import time
import traceback
import urllib.request
from pathlib import Path

from history_checker import report_violations
from history_cluster import (
    CHECKPOINT_PATTERN,
    GENERATE_ARGUMENTS,
    MONITOR_PORT,
    Cluster,
    describe_export,
    list_checkpoints,
    list_checkpoints_by_run,
    read_intact_commits,
    read_newest_runs,
)
from history_reference import ReferenceRecorder
from launched_run import run_farpipe
from run_layout import list_run_directories

FAULT_KINDS = (
    "kill,kill,terminate,kill_site,kill_all,pause,pause,partition,partition,empty_disk,"
    "empty_site_disk,stale_disk,mixed_disk,damage,damage,empty_stage_disk"
)
BACKUP_FAULTS = ("stale_disk", "mixed_disk")
PROGRESS_TIMEOUT = 45
GRACE_PERIOD_SECONDS = 25  # The default of runtime.grace_period_ms.


def poll_until(predicate, timeout_seconds, interval_seconds=0.05):
    """Returns the first true result of `predicate`, or None after `timeout_seconds`."""
    deadline = time.monotonic() + timeout_seconds
    while time.monotonic() < deadline:
        if result := predicate():
            return result
        time.sleep(interval_seconds)
    return None


def choose_cluster(generator):
    stage_count, site_count = generator.choice([2, 2, 3]), generator.choice([2, 2, 3])
    placement = generator.choice(["spread", "spread", "by_site", "single", "pool", "mixed"])
    homes = {
        "spread": [
            ((stage + replica) % site_count, stage)
            for stage in range(stage_count)
            for replica in range(2)
        ],
        "by_site": [(stage % site_count, stage) for stage in range(stage_count) for _ in range(2)],
        "single": [(stage % site_count, stage) for stage in range(stage_count)] + [(0, None)],
        "pool": [(index % site_count, None) for index in range(generator.choice([3, 4, 5]))],
        "mixed": [(0, 0), (1, 0)] + [(index % site_count, None) for index in range(3)],
    }[placement]
    settings = {
        "model.layers_per_stage": [1] * stage_count,
        "training.validate_every": 10,
        "training.microbatches": generator.choice([2, 4, 6]),
        "training.update_delay": generator.choice([0, 0, 1]),
        "compression.ratio": generator.choice([1, 2]),
        "checkpoint.commit_every": generator.choice([1, 1, 3, 5, 10]),
        "checkpoint.snapshot_every": generator.choice([10, 20]),
        "checkpoint.keep_snapshots": generator.choice([2, 4]),
        "runtime.replay_delay_ms": 4000,
        "runtime.rebalance_delay_ms": generator.choice([3000, 60000]),
    }
    return (
        [(f"w{index}", f"site{site}", stage) for index, (site, stage) in enumerate(homes)],
        settings,
        placement,
    )


class Load:
    def __init__(self, options):
        self.options, self.directory = options, options.output.resolve()
        self.directory.mkdir(parents=True)
        self.record_file = open(self.directory / "record.jsonl", "w")
        self.events, self.record_lock = [], threading.Lock()
        generator = random.Random(options.seed)
        layout, settings, placement = choose_cluster(generator)
        delays = (generator.choice([0.002, 0.004]), generator.choice([0.005, 0.012]))
        self.cluster = Cluster(self.directory, layout, settings, delays)
        self.workers = list(self.cluster.workers.values())
        self.record_event(
            "cluster", seed=options.seed, layout=layout, settings=settings, placement=placement
        )
        self.is_ending = threading.Event()
        self.disk_lock = threading.Condition()  # Guards the next two fields.
        self.directory_client_count, self.is_changing_disk = 0, False
        self.process_lock = threading.RLock()  # Serializes starts, signals and disk faults.
        self.fork_lock = threading.Lock()  # Simultaneous forks refuse each other (P46).
        self.start_generator = random.Random(f"{options.seed}-start")
        self.fork_count, self.known_steps = 0, set()
        self.requested_settings = {}  # The last value that any fork has asked for.

    def record_event(self, kind, **fields):
        event = {"kind": kind, "time": time.time(), **fields}
        with self.record_lock:
            self.events.append(event)
            print(json.dumps(event), file=self.record_file, flush=True)
        return event

    @contextlib.contextmanager
    def use_directories(self):
        with self.disk_lock:
            self.disk_lock.wait_for(lambda: not self.is_changing_disk)
            self.directory_client_count += 1
        try:
            yield
        finally:
            with self.disk_lock:
                self.directory_client_count -= 1
                self.disk_lock.notify_all()

    @contextlib.contextmanager
    def change_disks(self):
        with self.disk_lock:
            self.is_changing_disk = True
            self.disk_lock.wait_for(lambda: self.directory_client_count == 0)
        try:
            yield
        finally:
            with self.disk_lock:
                self.is_changing_disk = False
                self.disk_lock.notify_all()

    def choose_stale_arguments(self, worker):
        """Returns the learning rate of some earlier fork, which must change nothing."""
        if not (runs := read_newest_runs(worker.directory)) or self.start_generator.random() < 0.5:
            return []
        lines = self.start_generator.choice(runs)["definition"]
        return [
            "--set=" + line.replace(" ", "")
            for line in lines
            if line.startswith("optimizer.learning_rate ")
        ]

    def start_workers(self, workers, *extra_arguments):
        with self.process_lock:
            for worker in workers:
                if not worker.is_running():
                    self.cluster.start_worker(
                        worker, *extra_arguments, *self.choose_stale_arguments(worker)
                    )
                    self.record_event("start", worker=worker.name, pid=worker.process.pid)
                    threading.Thread(
                        target=self.record_exit, args=(worker.name, worker.process), daemon=True
                    ).start()

    def record_exit(self, name, process):
        exit_status = process.wait()
        last_line = (self.directory / f"{name}.log").read_text(errors="replace").splitlines()[-1]
        self.record_event(
            "exit", worker=name, pid=process.pid, status=exit_status, last_line=last_line
        )

    # Clients

    def send_request(self, command, targets, by_address, arguments=(), **fields):
        if by_address:
            target_arguments = [",".join(worker.get_address() for worker in targets)]
        else:
            target_arguments = [worker.directory for worker in targets]
        if by_address or command in ("status", "fork", "stop"):
            target_arguments += ["--secret-file", self.cluster.secret_file]
        export_directory = self.directory / f"export-{threading.get_ident()}"
        arguments = [*arguments, *(["--output", export_directory] if command == "export" else [])]
        with contextlib.nullcontext() if by_address else self.use_directories():
            start_time = time.time()
            result = run_farpipe(command, *target_arguments, *arguments)
            end_time = time.time()
        if result.returncode == 0 and command == "export":
            fields["reply"] = describe_export(export_directory)
        elif result.returncode == 0 and command in ("status", "evaluate"):
            fields["reply"], result.stdout = json.loads(result.stdout), ""
        shutil.rmtree(export_directory, ignore_errors=True)
        return self.record_event(
            "request",
            command=command,
            targets=[worker.name for worker in targets],
            by_address=by_address,
            arguments=list(map(str, arguments)),
            start=start_time,
            end=end_time,
            status=result.returncode,
            stdout=result.stdout,
            stderr=result.stderr,
            **fields,
        )

    def request_status(self, generator, worker=None):
        by_address = worker is not None or generator.random() < 0.7
        targets = (
            [worker]
            if worker
            else generator.sample(self.workers, generator.choice([1, 1, 2]) if by_address else 1)
        )
        request = self.send_request("status", targets, by_address, ["--json"])
        for stage in request.get("reply", {}).get("stages", []):
            self.known_steps |= {
                int(step) for step in stage["checkpoint_holders"] if int(step) % 10 == 0
            }
        return request.get("reply")

    def request_metrics(self, generator):
        worker, start_time, reply = generator.choice(self.workers), time.time(), None
        with contextlib.suppress(Exception):
            opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
            text = (
                opener.open(f"http://{worker.host}:{MONITOR_PORT}/metrics", timeout=3)
                .read()
                .decode()
            )
            reply = dict(
                line.rsplit(" ", 1)
                for line in text.splitlines()
                if re.match(
                    r"farpipe_(committed_step|loss|run_info|stalled|tokens_per|healthy|alert)", line
                )
            )
        self.record_event(
            "request",
            command="metrics",
            targets=[worker.name],
            by_address=True,
            arguments=[],
            start=start_time,
            end=time.time(),
            status=0 if reply else 1,
            reply=reply,
            stderr="",
        )

    def request_model(self, generator, command=None, step=None, targets=None):
        command = command or generator.choice(["export", "export", "evaluate", "generate"])
        by_address = targets is None and generator.random() < 0.5
        if (
            targets is None
            and self.known_steps
            and (command == "generate" or generator.random() < 0.35)
        ):
            step = generator.choice(sorted(self.known_steps))
        if command == "generate" and step is None:
            command = "export"
        arguments = {
            "export": [],
            "generate": GENERATE_ARGUMENTS,
            "evaluate": ["--data", f"{self.directory}/corpus/val_*.bin", "--threads", 1],
        }[command]
        targets = targets or ([generator.choice(self.workers)] if by_address else self.workers)
        return self.send_request(
            command,
            targets,
            by_address,
            [*arguments, *(["--step", step] if step else [])],
            step=step,
        )

    def request_archive_export(self, generator):
        """Exports a step that some run has computed, abandoned or not, with --run."""
        output = self.directory / "export-archive"
        with self.use_directories():
            stored_steps = sorted(
                {
                    (index, entry[0])
                    for worker in self.workers
                    for index, entries in list_checkpoints_by_run(worker.directory).items()
                    for entry in entries
                }
            )
            if not stored_steps:
                return
            run_index, step = generator.choice(stored_steps)
            directories = [worker.directory for worker in self.workers]
            result = run_farpipe(
                "export", *directories, "--output", output, "--run", run_index, "--step", step
            )
        self.record_event(
            "archive_export",
            source=f"run {run_index}",
            run_index=run_index,
            status=result.returncode,
            stderr=result.stderr,
            reply=describe_export(output) if result.returncode == 0 else None,
        )

    def request_verify(self, generator):
        targets = self.workers if generator.random() < 0.7 else generator.sample(self.workers, 2)
        self.send_request("verify", targets, False, ["--threads", 1])

    def request_pin(self, generator):
        worker, by_address = generator.choice(self.workers), generator.random() < 0.5
        listing = self.send_request("pin", [worker], by_address)
        steps = [
            int(step)
            for step in re.findall(r"^step (\d+): stages", listing["stdout"], re.M)
            if int(step) % 10 == 0
        ]
        pinned_steps = [
            int(step) for step in re.findall(r"^step (\d+): .*pinned$", listing["stdout"], re.M)
        ]
        if pinned_steps and generator.random() < 0.25:
            step = generator.choice(pinned_steps)
            self.send_request(
                "pin", [worker], by_address, ["--remove", "--step", step], step=step, removes=True
            )
        elif steps:
            step = generator.choice(steps[-2:])
            self.send_request(
                "pin", [worker], by_address, ["--step", step], step=step, removes=False
            )

    def request_fork(self, generator, final_step=None):
        with self.fork_lock:
            return self.send_fork(generator, final_step)

    def fork_paused_workers(self, generator):
        """Starts the stopped workers with --paused, forks them, and stops them (P44)."""
        self.start_workers(self.workers, "--paused")
        poll_until(lambda: all(map(self.cluster.get_status, self.workers)), 20)
        self.send_fork(generator, None, is_restart=True)
        for worker in self.workers:
            self.cluster.signal_worker(worker, signal.SIGTERM)
        poll_until(lambda: not any(worker.is_running() for worker in self.workers), 15)

    def send_fork(self, generator, final_step, **fields):
        # A fork through a worker that missed the previous fork would conflict with it.
        with self.use_directories():
            run_counts = {
                worker.name: len(read_newest_runs(worker.directory)) for worker in self.workers
            }
        targets = [
            worker
            for worker in self.workers
            if run_counts[worker.name] == max(run_counts.values())
            and worker.is_running()
            and not worker.is_paused
        ]
        if not targets:
            return None
        self.fork_count += 1
        settings = {"optimizer.learning_rate": round(0.01 + self.fork_count * 1e-4, 6)}
        step = None
        if final_step:
            settings["training.steps"] = final_step
        else:
            if generator.random() < 0.4:
                settings.update(
                    [
                        generator.choice(
                            [
                                ("optimizer.weight_decay", self.fork_count / 1000),
                                ("training.seed", self.fork_count + 1),
                                ("training.microbatches", generator.choice([3, 5, 7])),
                                ("training.update_delay", generator.choice([0, 1])),
                            ]
                        )
                    ]
                )
            if self.known_steps and generator.random() < 0.6:
                step = generator.choice(sorted(self.known_steps)[-12:])
                # The other rollbacks must be refused if they abandon a change.
                if generator.random() < 0.8:
                    settings = {**self.requested_settings, **settings}
            self.requested_settings.update(settings)
        arguments = [
            text for key, value in settings.items() for text in ("--set", f"{key}={value}")
        ]
        arguments += ["--fork-at", step] if step else []
        request = self.send_request(
            "fork",
            [generator.choice(targets)],
            generator.random() < 0.7,
            arguments,
            step=step,
            settings=settings,
            **fields,
        )
        if request["status"] == 0 and not final_step and generator.random() < 0.5:
            generator.choice(
                [self.request_model, self.request_verify, self.request_pin, self.request_status]
            )(generator)
        return request

    def request_stop(self, generator):
        with self.process_lock:
            request = self.send_request("stop", [generator.choice(self.workers)], True)
            if request["status"] == 0:
                poll_until(
                    lambda: not any(
                        worker.is_running() and not worker.is_paused for worker in self.workers
                    ),
                    9,
                )
                self.record_event(
                    "stopped",
                    running=[worker.name for worker in self.workers if worker.is_running()],
                    steps={
                        worker.name: self.cluster.get_logged_step(worker) for worker in self.workers
                    },
                )
                if not any(worker.is_running() for worker in self.workers):
                    self.record_crash_state()
                    if generator.random() < 0.4 and self.fork_lock.acquire(blocking=False):
                        try:
                            self.fork_paused_workers(generator)
                        finally:
                            self.fork_lock.release()
                self.start_workers(generator.sample(self.workers, len(self.workers)))

    def run_client(self, send_request, mean_interval):
        generator = random.Random(f"{self.options.seed}-{send_request.__name__}")
        while not self.is_ending.wait(generator.expovariate(1 / mean_interval)):
            try:
                send_request(generator)
            except Exception:
                self.record_event("harness_error", text=traceback.format_exc())

    # Faults

    def list_all_checkpoints(self, worker):
        entries_by_run = list_checkpoints_by_run(worker.directory)
        return {tuple(entry) for entries in entries_by_run.values() for entry in entries}

    def replace_disk(self, kind, worker):
        """Empties or restores a state directory, unless only it has the newest fork.

        A "mixed_disk" has the backup copied over its newer files.
        """
        others = [other for other in self.workers if other is not worker]
        if len(read_newest_runs(worker.directory)) > max(
            len(read_newest_runs(other.directory)) for other in others
        ):
            return
        backup = self.directory / f"backup-{worker.name}"
        if kind in BACKUP_FAULTS and not backup.exists():
            subprocess.run(["cp", "-a", worker.directory, backup], capture_output=True)
            return
        only_copies = self.list_all_checkpoints(worker).difference(
            *map(self.list_all_checkpoints, others)
        )
        if kind == "mixed_disk":
            only_copies = set()
        else:
            shutil.rmtree(worker.directory, ignore_errors=True)
        if kind in BACKUP_FAULTS:
            subprocess.run(["cp", "-aT", backup, worker.directory], check=True)
        self.record_event("disk", worker=worker.name, fault=kind, only_copies=sorted(only_copies))

    def damage_file(self, generator, worker):
        """Inverts one byte of one file of a stopped worker."""
        pattern = generator.choice(
            [
                "runs/*/checkpoints/*.checkpoint",
                "runs/*/checkpoints/*.checkpoint",
                "runs/*/commits/*.log",
                "runs/*/commits/*.log",
                "commits.jsonl",
                "runs/*/record.json",
                "metadata",
                "retention",
                "inputs/*",
            ]
        )
        if not (
            paths := sorted(path for path in worker.directory.glob(pattern) if path.stat().st_size)
        ):
            return
        path = generator.choice(paths)
        with open(path, "r+b") as file:
            offset = generator.randrange(path.stat().st_size)
            os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, offset)[0] ^ 0xFF]), offset)
            os.fsync(file.fileno())
        match = CHECKPOINT_PATTERN.match(path.name)
        states = {(int(match[1]), int(match[2]), match[3])} if match else set()
        only_copies = states.difference(
            *(self.list_all_checkpoints(other) for other in self.workers if other is not worker)
        )
        self.record_event(
            "disk",
            worker=worker.name,
            fault="damage",
            path=str(path.relative_to(worker.directory)),
            offset=offset,
            only_copies=sorted(only_copies),
        )

    def record_crash_state(self):
        """Records what the disks hold while no worker runs."""
        stores = {}
        for worker in self.workers:
            result = run_farpipe(
                "status", worker.directory, "--secret-file", self.cluster.secret_file, "--json"
            )
            stores[worker.name] = {
                "run_count": len(read_newest_runs(worker.directory)),
                "checkpoints": list_checkpoints(worker.directory),
                "step": (json.loads(result.stdout or "{}").get("last_commit") or {}).get("step", 0),
            }
        self.record_event("crash_state", stores=stores)

    def inject_fault(self, generator):
        kind = generator.choice(self.options.faults.split(","))
        worker = generator.choice(self.workers)
        site_workers = [other for other in self.workers if other.site == worker.site]
        workers = {
            "kill_site": site_workers,
            "empty_site_disk": site_workers,
            "kill_all": self.workers,
            "partition": generator.choice([[worker], site_workers]),
        }.get(kind, [worker])
        if kind in BACKUP_FAULTS and (
            names := [path.name[7:] for path in self.directory.glob("backup-*")]
        ):
            workers = [self.cluster.workers[names[0]]]
        if kind == "empty_stage_disk":  # The holders of stage 1's newest state, to force a replay.
            newest = {
                other.name: max(
                    (entry[0] for entry in list_checkpoints(other.directory) if entry[1] == 1),
                    default=0,
                )
                for other in self.workers
            }
            workers = [
                other for other in self.workers if newest[other.name] >= max(newest.values()) - 3
            ][: len(self.workers) - 1]
        names = [worker.name for worker in workers]
        with self.process_lock:
            self.record_event("fault", fault=kind, workers=names)
            if kind == "pause":
                worker.is_paused = True
                self.cluster.signal_worker(worker, signal.SIGSTOP)
            elif kind == "partition":
                other_names = [other.name for other in self.workers if other not in workers]
                mode = generator.choice(["two_way", "two_way", "one_way", "partial"])
                peer_names = other_names[1:] if mode == "partial" else other_names
                self.cluster.network.partition_workers(names, peer_names, mode == "one_way")
            elif kind == "terminate":
                self.cluster.signal_worker(worker, signal.SIGTERM)
                poll_until(lambda: not worker.is_running(), GRACE_PERIOD_SECONDS + 15)
            else:
                for worker in workers:
                    self.cluster.kill_worker(worker)
                if kind == "damage":
                    self.damage_file(generator, worker)
                elif kind.endswith("_disk"):
                    with self.change_disks():
                        for worker in workers:
                            self.replace_disk(kind, worker)
            if not any(worker.is_running() for worker in self.workers):
                self.record_crash_state()
        self.is_ending.wait(generator.choice(self.options.fault_seconds))
        with self.process_lock:
            if kind == "pause":
                self.cluster.signal_worker(worker, signal.SIGCONT)
                worker.is_paused = False
            elif kind == "partition":
                self.cluster.network.heal_partition()
            self.start_workers(workers)
            self.record_event("repair", fault=kind, workers=names)

    # End of the schedule

    def check_progress(self, generator):
        """Records whether every worker sees one run advance by 20 steps with all pins mirrored."""
        start_time, first_steps, statuses = time.time(), {}, {}

        def has_advanced():
            statuses.update(
                {worker.name: self.request_status(generator, worker) for worker in self.workers}
            )
            if not all(status and status["last_commit"] for status in statuses.values()):
                return False
            steps = [status["last_commit"]["step"] for status in statuses.values()]
            run_ids = frozenset(status["run_id"] for status in statuses.values())
            is_mirrored = not any(
                alert["kind"] in ("history_unmirrored", "pin_lost")
                for status in statuses.values()
                for alert in status["alerts"]
            )
            has_timeout = time.time() > start_time + PROGRESS_TIMEOUT - 15
            return (
                len(run_ids) == 1
                and min(steps) >= first_steps.setdefault(run_ids, max(steps)) + 20
                and (is_mirrored or has_timeout)
            )

        is_advancing = bool(poll_until(has_advanced, PROGRESS_TIMEOUT, 0.5))
        self.record_event(
            "progress",
            is_advancing=is_advancing,
            seconds=time.time() - start_time,
            statuses=statuses,
        )
        return is_advancing and max(status["last_commit"]["step"] for status in statuses.values())

    def record_directories(self):
        for worker in self.workers:
            runs = read_newest_runs(worker.directory)
            self.record_event(
                "directory",
                worker=worker.name,
                checkpoints=list_checkpoints(worker.directory),
                runs=[
                    {key: run[key] for key in ("run_id", "parent_index", "fork_step", "definition")}
                    for run in runs
                ],
                commits=read_intact_commits(worker.directory / "commits.jsonl"),
                parent_commits={
                    index: read_intact_commits(path / "commits.jsonl")
                    for index, path in enumerate(list_run_directories(worker.directory)[:-1])
                },
                pinned=list_checkpoints_by_run(worker.directory),
                pins=sorted(path.name for path in worker.directory.glob("pins/*")),
            )

    def run_schedule(self):
        generator = random.Random(f"{self.options.seed}-end")
        self.start_workers(self.workers)
        poll_until(lambda: self.cluster.get_logged_step(self.workers[0]) >= 10, 30)
        clients = [
            (self.request_status, 0.25),
            (self.request_metrics, 0.5),
            (self.request_model, 0.4),
            (self.request_verify, 3),
            (self.request_pin, 2),
            (self.request_archive_export, 3),
            (self.request_fork, self.options.fork_interval),
            (self.request_stop, self.options.stop_interval),
        ]
        if self.options.faults:
            clients += [(self.inject_fault, 3)]
        threads = [
            threading.Thread(target=self.run_client, args=client, daemon=True) for client in clients
        ]
        if self.options.faults and self.options.seed % 2:  # Odd seeds have overlapping faults.

            def inject_second_fault(fault_generator):
                self.inject_fault(fault_generator)

            threads.append(
                threading.Thread(target=self.run_client, args=(inject_second_fault, 5), daemon=True)
            )
        for thread in threads:
            thread.start()
        time.sleep(self.options.seconds)
        self.is_ending.set()
        for thread in threads:
            thread.join(150)
        time.sleep(0.5)
        self.start_workers(self.workers)
        self.record_event("healed")
        if last_step := self.check_progress(generator):
            for _ in range(3):
                request = self.request_fork(generator, final_step=last_step + 60)
                if request and request["status"] == 0:
                    is_finished = poll_until(
                        lambda: not any(w.is_running() for w in self.workers), PROGRESS_TIMEOUT
                    )
                    self.record_event(
                        "finish",
                        final_step=last_step + 60,
                        statuses={worker.name: worker.process.poll() for worker in self.workers},
                        status=(
                            None
                            if is_finished
                            else [self.cluster.get_status(w) for w in self.workers]
                        ),
                    )
                    break
                last_step += 100
        self.record_event("end")
        for worker in self.workers:
            self.cluster.kill_worker(worker)
        self.record_directories()
        self.send_request("verify", self.workers, False, ["--all-workers"])
        listing = self.send_request("pin", self.workers, False)
        for step in [
            None,
            *map(int, re.findall(r"^step (\d+): .*pinned$", listing["stdout"], re.M)),
        ]:
            for site in [None, *sorted({worker.site for worker in self.workers})]:
                self.request_model(
                    generator,
                    "export",
                    step,
                    [worker for worker in self.workers if worker.site != site],
                )


def main():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--output", type=Path, required=True, help="a new directory")
    parser.add_argument(
        "--seconds", type=float, default=40, help="duration of the faults and requests"
    )
    parser.add_argument("--faults", default=FAULT_KINDS, help="kinds to draw from; empty for none")
    parser.add_argument(
        "--fault-seconds",
        type=float,
        nargs="+",
        default=[0.1, 0.5, 1, 2, 4, 6],
        help="durations to draw from",
    )
    parser.add_argument(
        "--stop-interval", type=float, default=25, help="mean seconds between `stop` requests"
    )
    parser.add_argument(
        "--fork-interval", type=float, default=3.5, help="mean seconds between `fork` requests"
    )
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    load = Load(parser.parse_args())
    try:
        load.run_schedule()
        ReferenceRecorder(load).record_reference()
    finally:
        load.is_ending.set()
        with load.process_lock:
            load.cluster.run.kill_processes()
    return report_violations(load.directory / "record.jsonl")


if __name__ == "__main__":
    sys.exit(main())
