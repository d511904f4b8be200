"""Separate workers that keep their addresses, and how a stopped cluster of them is forked."""

import json
import socket

from fork_helpers import WorkerGroup
from launched_run import check_success, run_farpipe, wait_until


def select_train_data(run, pattern):
    """Returns the settings with which a start or a fork reads `pattern` in the run's directory."""
    return {"data.train": [f"{run.directory}/{pattern}"],
            "data.validation": [f"{run.directory}/val.bin"]}


class FixedAddressGroup(WorkerGroup):
    """Workers with one-letter names, each on its own machine and with one address for all starts.

    By default, a worker joins those of `names` that were started before it, until the first commit,
    and all of `names` after that. An address without a worker would prevent a new run.
    """

    def __init__(self, run, settings, names="abcd"):
        super().__init__(run, settings)
        self.settings = {"model.layers_per_stage": [1, 1], **settings}
        self.names = names
        self.sockets = {}
        self.addresses = {}
        self.log_offsets = {}

    def edit_config(self, settings):
        self.run.configure([], {**self.settings, **settings})

    def get_address(self, name):
        if name not in self.addresses:
            self.sockets[name] = socket.socket()
            self.sockets[name].setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
            self.sockets[name].bind(("127.0.0.1", 0))
            self.addresses[name] = f"127.0.0.1:{self.sockets[name].getsockname()[1]}"
        return self.addresses[name]

    def start(self, name, stage, *arguments, site="east", join=None):
        """Does not wait. `stage` may be None, and `join` has names."""
        if join is None:
            has_commit = any(map(self.read_commits, self.names))
            join = self.names if has_commit else [*self.processes, name]
        log_path = self.run.directory / f"{name}.log"
        self.log_offsets[name] = len(log_path.read_text()) if log_path.exists() else 0
        self.processes[name] = self.run.start_process(
            ["worker", self.run.config_path, "--name", name, "--machine", name, "--site", site,
             *([] if stage is None else ["--stage", stage]), "--listen", self.get_address(name),
             "--state-dir", self.get_directory(name), "--threads", 1, "--monitor", "off",
             "--join", ",".join(map(self.get_address, join)), *self.secret_option, *arguments],
            log_path)

    def start_workers(self, stages, *arguments, **options):
        """`stages` has the home stage of each name, or None."""
        for name, stage in stages.items():
            self.start(name, stage, *arguments, **options)

    def query(self, command, name, *arguments):
        return run_farpipe(command, self.get_address(name), *self.secret_option, *arguments)

    def read_log(self, name):
        """Returns the output since the worker's last start."""
        return (self.run.directory / f"{name}.log").read_text()[self.log_offsets[name]:]

    def wait_for_log(self, name, text):
        wait_until(lambda: text in self.read_log(name), f"{name} prints {text!r}")

    def read_status(self, name):
        """Returns {} if the worker does not answer."""
        return json.loads(self.query("status", name, "--json").stdout or "{}")

    def wait_for_status(self, name, condition, description):
        return wait_until(lambda: (status := self.read_status(name)) and condition(status)
                          and status, description, [self.processes[name]])

    def stop_workers(self, name):
        """A stop ends only the workers that `name` reaches, so it waits for all of them."""
        names = {other for other, process in self.processes.items() if process.poll() is None}
        self.wait_for_status(name, lambda status: names <= {
            worker["name"] for worker in status["workers"] if worker["state"] != "unreachable"},
            f"{name} reaches all workers")
        check_success(self.query("stop", name))
        assert set(self.wait_for_exit()) == {3}

    def wait_for_pause(self, names):
        """Returns the status of the first of `names`, once it shows all of them as paused."""
        return self.wait_for_status(
            next(iter(names)), lambda status: status["phase"] != "starting" and set(names) <= {
                worker["name"] for worker in status["workers"] if worker["state"] == "paused"},
            f"workers {', '.join(names)} are paused")

    def start_paused(self, stages, **options):
        self.start_workers(stages, "--paused", **options)
        return self.wait_for_pause(stages)

    def fork_paused(self, stages, settings, *arguments, **options):
        """Forks stopped workers, and leaves them stopped. Returns the fork's step."""
        self.start_paused(stages, **options)
        name = next(iter(stages))
        step = self.fork(name, settings, *arguments)
        self.wait_for_pause(stages)
        self.stop_workers(name)
        return step
