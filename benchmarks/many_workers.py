#!/usr/bin/python3
"""Launches hundreds of workers of a tiny model on this machine, through three faults.

Eight stages are spread over three sites. A tenth of the workers is killed, as many empty ones join,
and the site of all leaders is cut off. Prints the commit gaps, and fails unless every commit equals
that of `farpipe train`.

Example: benchmarks/many_workers.py --workers 300 --output runs/many-workers
"""

import argparse
import json
import pathlib
import random
import statistics
import subprocess
import sys
import tomllib

from drift import write_data
from run_benchmark import BINARY

FENMARK_PATH = pathlib.Path(__file__).resolve().parents[1] / "configs" / "fenmark.toml"
STAGE_COUNT = 8
MICROBATCHES_PER_REPLICA = 16
SITES = ["east", "central", "west"]
LEADER_SITE = min(SITES)
# The commit after which each fault starts.
FAULT_STEPS = {"remove": 6, "add": 9, "partition": 12}
STEPS_PER_FAULT = 3
FINAL_STEP = 16


def create_worker(index: int) -> dict:
    stage, replica = index % STAGE_COUNT, index // STAGE_COUNT
    return {"name": f"w{index}", "stage": stage, "site": SITES[(stage + replica) % len(SITES)]}


def format_tables(name: str, tables: list[dict]) -> str:
    return "".join(f"[[{name}]]\n" + "".join(f"{key} = {json.dumps(value)}\n"
                                             for key, value in table.items())
                   for table in tables)


def write_config(path: pathlib.Path, worker_count: int) -> None:
    links = tomllib.loads(FENMARK_PATH.read_text())["cluster"]["links"]
    path.write_text(f"""\
model.vocab_size = 256
model.hidden_size = 32
model.intermediate_size = 32
model.num_attention_heads = 2
model.layers_per_stage = {[1] * STAGE_COUNT}
data.train = ["train.bin"]
data.validation = ["val.bin"]
training.steps = {FINAL_STEP}
training.microbatches = {MICROBATCHES_PER_REPLICA * worker_count // STAGE_COUNT}
training.sequence_length = 32
compression.quantizer = "scalar"
compression.rank = 16
compression.bits = 4
{format_tables("cluster.workers", [create_worker(index) for index in range(worker_count)])}
{format_tables("cluster.links", links)}""")


def write_faults(path: pathlib.Path, worker_count: int) -> None:
    spares = [create_worker(worker_count + index) for index in range(worker_count // 10)]
    victims = random.Random(1).sample(range(worker_count), worker_count // 10)
    targets = {"remove": [create_worker(index)["name"] for index in victims],
               "add": [worker["name"] for worker in spares],
               "partition": [LEADER_SITE]}
    faults = [{"action": action, "targets": targets[action], "after_step": step}
              for action, step in FAULT_STEPS.items()]
    faults[-1]["until_step"] = FAULT_STEPS["partition"] + STEPS_PER_FAULT
    path.write_text(format_tables("spare_workers", spares) + format_tables("faults", faults))


def run_job(command: str, directory: pathlib.Path, *arguments: str) -> list[dict]:
    """Returns the commits."""
    output_directory = directory / command
    subprocess.run([BINARY, command, directory / "config.toml", "--output", output_directory,
                    *arguments], check=True, stdout=subprocess.DEVNULL)
    return [json.loads(line)
            for line in (output_directory / "commits.jsonl").read_text().splitlines()]


def print_figures(summary: dict, times: list[float]) -> None:
    gaps = [later - earlier for earlier, later in zip(times, times[1:])]  # After step 1, 2, ...
    print(f"first commit: {summary['first_commit_seconds']:.1f} s")
    print(f"step without faults: {statistics.median(gaps[:FAULT_STEPS['remove'] - 1]):.2f} s")
    for action, step in FAULT_STEPS.items():
        longest_gap = max(gaps[step - 1:step - 1 + STEPS_PER_FAULT])
        print(f"longest commit gap after {action}: {longest_gap:.2f} s")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__,
                                     formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--workers", type=int, default=300)
    parser.add_argument("--output", type=pathlib.Path, required=True, help="a new directory")
    arguments = parser.parse_args()
    directory = arguments.output
    directory.mkdir(parents=True)
    write_data(directory)
    write_config(directory / "config.toml", arguments.workers)
    write_faults(directory / "faults.toml", arguments.workers)

    commits = run_job("launch", directory, "--faults", str(directory / "faults.toml"))
    print_figures(json.loads((directory / "launch" / "summary.json").read_text()),
                  [commit.pop("time") for commit in commits])
    expected_commits = run_job("train", directory)
    for commit in expected_commits:
        del commit["time"]
    if commits != expected_commits:
        sys.exit(f"the commits in {directory}/launch differ from those in {directory}/train")
    print(f"all {len(commits)} commits equal those of `farpipe train`")


if __name__ == "__main__":
    main()
