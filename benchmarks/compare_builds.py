#!/usr/bin/python3
"""Times builds of farpipe alternately on separate machines, with one worker per machine.

Start the same command on every host. The hosts exchange nothing: run k starts at
--start-time + k * --slot-seconds by each host's clock, and is killed shortly before the next.
Each host writes one file per run; collect them and pass them to report_steps.py.

Example:
  benchmarks/compare_builds.py configs/fenmark.toml --output results --start-time 1800000000 \\
      --site east=a1,a2,... --site central=b1,b2,... --site west=c1,c2,... \\
      --run 'old old/farpipe' --run 'new build/farpipe' \\
      --run 'straggler build/farpipe --fault s5b:0.3:30:90'

A run is LABEL BINARY [options]:
  --fault NAME:SPEED:BEGIN:END  slows a full-speed worker between two seconds of the run; 0 kills it
  --replace SECONDS             starts an empty worker, with a new name, on each killed one's host
  --without NAME                leaves out a worker, or a site
  --copies N                    makes N workers of each one of the configuration
  --layout NAME                 replaces the cluster by one of uneven_layouts.toml
The NAME of a fault may be a pattern, such as w*9. Its other options, such
as --set, go to `farpipe worker`.
"""

import argparse
import contextlib
import fnmatch
import gzip
import json
import os
import pathlib
import shlex
import signal
import socket
import subprocess
import tempfile
import time
import tomllib
from typing import Any

PAUSE_SECONDS = 2  # Between two runs.
DUTY_CYCLE_SECONDS = 0.05
SAMPLE_INTERVAL_SECONDS = 0.5
LOG_EXCERPT_LENGTH = 4000  # Characters kept from each end of a worker's log.

Record = dict[str, Any]


def create_spread_workers(worker_count: int, stage_count: int, sites: list[str]) -> list[Record]:
    """Puts every stage in every site, with a third of the workers at half speed."""
    workers = []
    for index in range(worker_count):
        stage, replica = index % stage_count, index // stage_count
        workers.append({"name": f"w{index}", "stage": stage,
                        "site": sites[(stage + replica) % len(sites)],
                        "speed": 0.5 if (replica + replica // 3) % 3 == 2 else 1.0})
    return workers


def create_uneven_workers(worker_count: int, stages_by_site: dict[str, list[int]]) -> list[Record]:
    """Gives all sites equally many workers, which take their site's stages in turn."""
    sites = list(stages_by_site)
    workers = []
    for index in range(worker_count):
        site = sites[index % len(sites)]
        replica, position = divmod(index // len(sites), len(stages_by_site[site]))
        workers.append({"name": f"w{index}", "stage": stages_by_site[site][position], "site": site,
                        "speed": 0.5 if (replica + position) % 3 == 2 else 1.0})
    return workers


def read_layout(name: str) -> tuple[list[Record], int]:
    """Returns the workers and the microbatch count of an entry of uneven_layouts.toml."""
    path = pathlib.Path(__file__).with_name("uneven_layouts.toml")
    layout = tomllib.loads(path.read_text())[name]
    microbatch_count = layout.pop("microbatches")
    workers = []
    for site, entries in layout.items():
        for index, entry in enumerate(entries.split()):
            stage, _, speed = entry.partition(":")
            workers.append({"name": f"{site[0]}{index}", "stage": int(stage), "site": site,
                            "speed": float(speed or 1)})
    return workers, microbatch_count


def copy_workers(workers: list[Record], copy_count: int) -> list[Record]:
    return [{**worker, "name": f"{worker['name']}{index}"}
            for index in range(copy_count) for worker in workers]


def assign_hosts(workers: list[Record], hosts_by_site: dict[str, list[str]]) -> None:
    for site in {worker["site"] for worker in workers}:
        members = [worker for worker in workers if worker["site"] == site]
        hosts = hosts_by_site.get(site, [])
        if len(hosts) < len(members):
            raise SystemExit(f"site {site} needs {len(members)} hosts, but has {len(hosts)}")
        for worker, host in zip(members, hosts):
            worker["host"] = host


def read_json_lines(path: pathlib.Path) -> list[Record]:
    """Skips the lines that are not objects, such as one that the kill has truncated."""
    records = []
    for line in path.read_text().splitlines() if path.exists() else []:
        with contextlib.suppress(ValueError):
            records.append(json.loads(line.rstrip(",")))
    return records


def find_child_pid(pid: int) -> int:
    """Returns `pid` itself if the process has no child."""
    for path in pathlib.Path(f"/proc/{pid}/task").glob("*/children"):
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):  # The thread has exited.
            if children := path.read_text().split():
                return int(children[0])
    return pid


def sample_cpu_seconds(pid: int) -> list[float]:
    """Returns the time, the CPU seconds of the process and of its event loop, the TCP segments
    that the machine has sent, and the machine's CPU seconds."""
    def read_seconds(path: str) -> float:
        fields = pathlib.Path(path).read_text().rsplit(")", 1)[1].split()
        return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")
    lines = pathlib.Path("/proc/net/snmp").read_text().splitlines()
    names, values = (line.split() for line in lines if line.startswith("Tcp:"))
    user, nice, system, _, _, interrupt, soft_interrupt = map(
        int, pathlib.Path("/proc/stat").read_text().split()[1:8])
    return [time.time(), read_seconds(f"/proc/{pid}/stat"),
            read_seconds(f"/proc/{pid}/task/{pid}/stat"), int(values[names.index("OutSegs")]),
            (user + nice + system + interrupt + soft_interrupt) / os.sysconf("SC_CLK_TCK")]


def read_peak_memory_mib(pid: int) -> int | None:
    """Returns the peak resident memory, or None if the process has exited."""
    with contextlib.suppress(FileNotFoundError, ProcessLookupError):
        for line in pathlib.Path(f"/proc/{pid}/status").read_text().splitlines():
            if line.startswith("VmHWM:"):
                return int(line.split()[1]) >> 10
    return None


def read_log_excerpt(path: pathlib.Path) -> str:
    text = path.read_text(errors="replace")
    if len(text) <= 2 * LOG_EXCERPT_LENGTH:
        return text
    return f"{text[:LOG_EXCERPT_LENGTH]}\n[...]\n{text[-LOG_EXCERPT_LENGTH:]}"


def supervise_worker(pid: int, faults: list[list[float]], start_time: float,
                     end_time: float) -> list[list[float]]:
    """Applies the faults until `end_time`. Returns the CPU samples."""
    samples: list[list[float]] = []
    with contextlib.suppress(FileNotFoundError, ProcessLookupError):
        while (now := time.time()) < end_time:
            if not samples or now >= samples[-1][0] + SAMPLE_INTERVAL_SECONDS:
                samples.append(sample_cpu_seconds(pid))
            speed = min((speed for speed, begin, end in faults if begin <= now - start_time < end),
                        default=1)
            if speed == 1:
                time.sleep(DUTY_CYCLE_SECONDS if faults else SAMPLE_INTERVAL_SECONDS)
                continue
            if speed == 0:
                os.kill(pid, signal.SIGKILL)
                break
            os.kill(pid, signal.SIGSTOP)
            time.sleep(DUTY_CYCLE_SECONDS * (1 - speed))
            os.kill(pid, signal.SIGCONT)
            time.sleep(DUTY_CYCLE_SECONDS * speed)
    return samples


def read_trace(path: pathlib.Path) -> Record:
    """Returns the jobs in wall-clock seconds, and the bytes received from each peer."""
    offset = time.time() - time.monotonic()
    jobs = []
    received_bytes: dict[str, int] = {}
    for event in read_json_lines(path):
        if event["ph"] != "X":
            continue
        direction, _, peer = event["name"].partition(" ")
        if direction == "from":
            received_bytes[peer] = received_bytes.get(peer, 0) + event["args"]["bytes"]
        elif not peer:
            start = event["ts"] / 1e6 + offset
            jobs.append({"name": event["name"], "start": round(start, 4),
                         "end": round(start + event["dur"] / 1e6, 4), **event["args"]})
    return {"jobs": jobs, "received_bytes": received_bytes}


def run_worker(command: list[str], worker: Record, faults: list[list[float]], start_time: float,
               end_time: float) -> Record:
    with tempfile.TemporaryDirectory() as directory_name:
        directory = pathlib.Path(directory_name)
        (directory / "secret").touch(0o600)
        (directory / "secret").write_text(f"compare_builds {start_time:.0f}".ljust(64, "-"))
        command = [*command, "--name", worker["name"], "--stage", str(worker["stage"]),
                   "--site", worker["site"], "--state-dir", str(directory / "state"),
                   "--secret-file", str(directory / "secret"),
                   "--threads", str(worker.get("threads", 1)),
                   "--trace", str(directory / "trace.json")]
        is_throttled = worker.get("speed", 1) < 1
        if is_throttled:
            command = [command[0], "throttle", "--speed", str(worker["speed"]), "--", *command]
        time.sleep(max(start_time + worker.get("delay_seconds", 0) - time.time(), 0))
        with open(directory / "log", "w") as log:
            process = subprocess.Popen(command, stdout=log, stderr=log, start_new_session=True)
        try:
            time.sleep(1)
            pid = find_child_pid(process.pid) if is_throttled else process.pid
            samples = supervise_worker(pid, faults, start_time, end_time)
            peak_memory_mib = read_peak_memory_mib(pid)
        finally:
            os.killpg(process.pid, signal.SIGKILL)
            process.wait()
        return {**worker, "start_time": start_time, "cpu_samples": samples,
                "commits": read_json_lines(directory / "state" / "commits.jsonl"),
                "peak_memory_mib": peak_memory_mib, "log": read_log_excerpt(directory / "log"),
                **read_trace(directory / "trace.json")}


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__,
                                     formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("config", type=pathlib.Path)
    parser.add_argument("--site", action="append", required=True, metavar="NAME=HOST,...",
                        help="the site's workers take its hosts in order; further hosts idle")
    parser.add_argument("--host", default=socket.gethostname(), help="this host, as in --site")
    parser.add_argument("--run", action="append", required=True, type=shlex.split)
    parser.add_argument("--start-time", type=float, required=True, help="in Unix seconds")
    parser.add_argument("--slot-seconds", type=float, default=75)
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--spread", type=int, metavar="N", help="replaces the cluster by N workers "
                        "with every stage in every site, and two microbatches per worker")
    parser.add_argument("--stages", action="append", default=[], metavar="SITE=STAGE,...",
                        help="with --spread: the site hosts only these stages")
    parser.add_argument("--port", type=int, default=7400)
    parser.add_argument("--output", type=pathlib.Path, required=True)
    return parser.parse_args()


def main() -> None:
    arguments = parse_arguments()
    run_parser = argparse.ArgumentParser(allow_abbrev=False)
    run_parser.add_argument("--fault", action="append", default=[], type=lambda t: t.split(":"))
    run_parser.add_argument("--replace", type=float)
    run_parser.add_argument("--without", action="append", default=[])
    run_parser.add_argument("--layout")
    run_parser.add_argument("--copies", type=int)
    config = tomllib.loads(arguments.config.read_text())
    hosts_by_site = {name: hosts.split(",")
                     for name, hosts in (site.split("=") for site in arguments.site)}
    settings = []
    if arguments.spread:
        stage_count = len(config["model"]["layers_per_stage"])
        stages_by_site = {site: list(range(stage_count)) for site in hosts_by_site}
        for site, stages in (text.split("=") for text in arguments.stages):
            stages_by_site[site] = [int(stage) for stage in stages.split(",")]
        workers = (create_uneven_workers(arguments.spread, stages_by_site) if arguments.stages else
                   create_spread_workers(arguments.spread, stage_count, list(hosts_by_site)))
        settings = ["--set", f"training.microbatches={2 * arguments.spread}"]
    else:
        workers = config["cluster"]["workers"]
    assign_hosts(workers, hosts_by_site)
    arguments.output.mkdir(parents=True, exist_ok=True)

    for index, (label, binary, *options) in enumerate(arguments.run * arguments.repeats):
        run, worker_options = run_parser.parse_known_args(options)
        members = workers
        if run.layout:
            members, microbatch_count = read_layout(run.layout)
            assign_hosts(members, hosts_by_site)
            worker_options += ["--set", f"training.microbatches={microbatch_count}"]
        if run.copies:
            members = copy_workers(members, run.copies)
            assign_hosts(members, hosts_by_site)
        members = [worker for worker in members
                   if not {worker["name"], worker["site"]} & set(run.without)]
        worker = next((worker for worker in members if worker["host"] == arguments.host), None)
        if worker is None:
            continue
        seeds = {member["site"]: f"{member['host']}:{arguments.port}" for member in members}
        start_time = arguments.start_time + index * arguments.slot_seconds
        command = [binary, "worker", str(arguments.config), *settings, *worker_options,
                   "--listen", f"0.0.0.0:{arguments.port}", "--join", ",".join(seeds.values()),
                   "--advertise", f"{arguments.host}:{arguments.port}"]
        faults = [list(map(float, values)) for pattern, *values in run.fault
                  if fnmatch.fnmatchcase(worker["name"], pattern)]
        processes = [(worker, faults)]
        if run.replace is not None and any(speed == 0 for speed, _, _ in faults):
            processes.append(
                ({**worker, "name": f"{worker['name']}r", "delay_seconds": run.replace}, []))
        for member, member_faults in processes:
            result = run_worker(command, member, member_faults, start_time,
                                start_time + arguments.slot_seconds - PAUSE_SECONDS)
            path = arguments.output / f"{start_time:.0f}-{member['name']}.json.gz"
            path.write_bytes(gzip.compress(json.dumps({"label": label, **result}).encode()))


if __name__ == "__main__":
    main()
