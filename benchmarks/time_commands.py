#!/usr/bin/python3
"""Times farpipe's commands on small, usual and tenfold inputs, and prints a Markdown table.

The usual size is that of configs/fenmark.toml: 140 MB of text, 20M parameters, 400 steps, 64
microbatches and 24 workers. Each group scales one of these. The peak memory is that of a command's
largest process, and at least this script's.

Example: benchmarks/time_commands.py model history --sizes small usual --output /var/tmp/timings
"""

import argparse
import json
import os
import random
import shutil
import subprocess
import sys
import time
import tomllib
from dataclasses import dataclass
from pathlib import Path
from typing import Any

REPOSITORY = Path(__file__).resolve().parents[1]
BINARY = os.environ.get("FARPIPE_BINARY", str(REPOSITORY / "build/farpipe"))
SIZES = ["small", "usual", "tenfold"]
TEXT_MEGABYTES = {"small": 1, "usual": 140, "tenfold": 1400}
# hidden_size and intermediate_size of 0.9M, 20M and 200M parameters in 8 layers.
MODEL_WIDTHS = {"small": (64, 128), "usual": (512, 640), "tenfold": (1536, 3072)}
STEP_COUNTS = {"small": 40, "usual": 400, "tenfold": 4000}
MICROBATCH_COUNTS = {"small": 8, "usual": 64, "tenfold": 640}
TINY_MODEL = {"hidden_size": 32, "intermediate_size": 32, "num_attention_heads": 1,
              "layers_per_stage": [1, 1]}
WORKER_COPIES = {"small": 1, "usual": 1, "tenfold": 10}


@dataclass
class CommandTimer:
    directory: Path
    size: str

    def time_command(self, label: str, *arguments: str | Path) -> None:
        with (self.directory / "output.log").open("w+") as log:
            start_seconds = time.monotonic()
            process = subprocess.Popen([BINARY, *arguments], cwd=self.directory, stdout=log,
                                       stderr=log)
            _, wait_status, usage = os.wait4(process.pid, 0)
            process.returncode = os.waitstatus_to_exitcode(wait_status)
            if process.returncode != 0:
                log.seek(0)
                sys.exit(f"{label} exited with {process.returncode}:\n{log.read()[-2000:]}")
        print(f"| {self.directory.parent.name} | {self.size} | {label} "
              f"| {time.monotonic() - start_seconds:.2f} | {usage.ru_utime + usage.ru_stime:.2f} "
              f"| {usage.ru_maxrss / 1024:.0f} |", flush=True)


def write_text(path: Path, megabytes: int) -> None:
    """Writes documents of random lines of this repository as JSON Lines."""
    lines = [line for pattern in ["src/**/*.cc", "docs/*.md", "journal/*.md"]
             for source in sorted(REPOSITORY.glob(pattern))
             for line in source.read_text().splitlines(keepends=True)]
    generator = random.Random(1)
    size_bytes = 0
    with path.open("w") as file:
        while size_bytes < megabytes * 1e6:
            text = "".join(generator.choices(lines, k=100))
            size_bytes += file.write(json.dumps({"text": text}) + "\n")


def format_toml(value: Any) -> str:
    if isinstance(value, dict):
        return "{" + ", ".join(f"{key} = {format_toml(item)}" for key, item in value.items()) + "}"
    if isinstance(value, list):
        return "[" + ", ".join(map(format_toml, value)) + "]"
    return json.dumps(value)


def write_config(path: Path, tables: dict[str, Any]) -> None:
    path.write_text("".join(f"{name} = {format_toml(table)}\n" for name, table in tables.items()))


def create_run(directory: Path, model: dict[str, Any], training: dict[str, Any]) -> None:
    """Writes a corpus and run.toml, with one worker per stage."""
    write_text(directory / "text.jsonl", 2)
    subprocess.run([BINARY, "prepare", "text.jsonl", "--vocab-size=4096", "--output=corpus",
                    "--validation-fraction=0.1"], cwd=directory, check=True, capture_output=True)
    write_config(directory / "run.toml", {
        "model": {"vocab_size": 4096, **model},
        "data": {"train": ["corpus/train_*.bin"], "validation": ["corpus/val_*.bin"]},
        "training": {"validation_microbatches": 2, **training},
        "cluster": {"workers": [{"name": f"s{stage}", "stage": stage, "site": "east"}
                                for stage in range(len(model["layers_per_stage"]))]}})


def time_run_commands(timer: CommandTimer, command: list[str], step_count: int) -> None:
    """Times `command`, which is `train` or `launch`, and the commands that read its output."""
    name = command[0]
    start = [*command, "run.toml", f"--set=checkpoint.archive='{timer.directory}/archive'"]
    extension = f"--set=training.steps={step_count + 1}"
    for label, arguments in {
        name: [*start, "--output=run"],
        f"{name} of the finished run": [*start, "--output=run"],
        f"{name}: restore from the archive": [*start, "--output=restored"],
        f"status of {name}": ["status", "run"],
        f"verify of {name}": ["verify", "run"],
        f"pin of {name}": ["pin", "run", f"--step={step_count}"],
        f"evaluate of {name}": ["evaluate", "run"],
        f"generate of {name}": ["generate", "run", "--prompt=The worker", "--max-tokens=100"],
        f"export of {name}": ["export", "run", "--output=model"],
        f"export of {name}'s archive": ["export", "archive", "--output=archived_model"],
        f"fork --output of {name}": ["fork", "run", extension, "--output=variant"],
        f"fork of {name}": ["fork", "run", extension],
        f"{name}: one step of the fork": [*start, "--output=run"],
    }.items():
        if label != "status of train":  # Only workers have a status.
            timer.time_command(label, *arguments)
    for output_name in ["run", "restored", "archive", "archived_model", "variant"]:
        shutil.rmtree(timer.directory / output_name)


def time_text_commands(timer: CommandTimer) -> None:
    write_text(timer.directory / "text.jsonl", TEXT_MEGABYTES[timer.size])
    timer.time_command("prepare, training a tokenizer", "prepare", "text.jsonl",
                       "--vocab-size=4096", "--output=corpus")
    timer.time_command("prepare --tokenizer", "prepare", "text.jsonl",
                       "--tokenizer=corpus/tokenizer.model", "--output=second_corpus")


def time_model_commands(timer: CommandTimer) -> None:
    hidden_size, intermediate_size = MODEL_WIDTHS[timer.size]
    create_run(timer.directory,
               {"hidden_size": hidden_size, "intermediate_size": intermediate_size,
                "num_attention_heads": hidden_size // 64, "layers_per_stage": [1] * 8},
               {"steps": 2, "microbatches": 4, "sequence_length": 2048})
    time_run_commands(timer, ["train"], 2)
    timer.time_command("train: one step from the export", "train", "run.toml", "--output=imported",
                       "--set=data.initial_weights='model'", "--set=training.steps=1")
    shutil.rmtree(timer.directory / "model")
    time_run_commands(timer, ["launch", "--no-pin"], 2)


def time_history_commands(timer: CommandTimer) -> None:
    step_count = STEP_COUNTS[timer.size]
    create_run(timer.directory, TINY_MODEL,
               {"steps": step_count, "microbatches": 4, "sequence_length": 256})
    time_run_commands(timer, ["train"], step_count)
    shutil.rmtree(timer.directory / "model")
    time_run_commands(timer, ["launch", "--no-pin"], step_count)


def time_batch_commands(timer: CommandTimer) -> None:
    microbatch_count = MICROBATCH_COUNTS[timer.size]
    create_run(timer.directory, TINY_MODEL, {"steps": 4, "microbatches": 8, "sequence_length": 256})
    for name, *options in [["train"], ["launch", "--no-pin"]]:
        for key in ["microbatches", "validation_microbatches"]:
            setting = f"training.{key}={microbatch_count}"
            timer.time_command(f"{name}, {setting}", name, *options, "run.toml",
                               f"--output={name}_{key}", f"--set={setting}")


def time_plan_commands(timer: CommandTimer) -> None:
    tables = tomllib.loads((REPOSITORY / "configs/fenmark.toml").read_text())
    tables["cluster"]["workers"] = [
        worker | {"name": f"{worker['name']}{index}"} for worker in tables["cluster"]["workers"]
        for index in range(WORKER_COPIES[timer.size])]
    if timer.size == "small":
        tables["model"] |= {"hidden_size": 64, "intermediate_size": 128, "num_attention_heads": 1}
        tables["training"] |= {"microbatches": 8}
    write_config(timer.directory / "run.toml", tables)
    timer.time_command("plan --predict-only", "plan", "run.toml", "--predict-only")
    timer.time_command("plan", "plan", "run.toml")
    if timer.size == "tenfold":
        timer.time_command("plan --predict-only at 1.3B", "plan", "--predict-only",
                           REPOSITORY / "configs/fenmark-1300m.toml")


GROUPS = {"text": time_text_commands, "model": time_model_commands,
          "history": time_history_commands, "batch": time_batch_commands,
          "plan": time_plan_commands}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__,
                                     formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("groups", nargs="+", choices=GROUPS)
    parser.add_argument("--sizes", nargs="+", choices=SIZES, default=SIZES)
    parser.add_argument("--output", type=Path, required=True,
                        help="a directory for up to 20 GB of temporary files")
    arguments = parser.parse_args()
    print("| group | size | command | wall time, s | CPU time, s | peak memory, MiB |")
    print("| --- " * 6 + "|", flush=True)
    for group in arguments.groups:
        for size in arguments.sizes:
            directory = arguments.output.resolve() / group / size
            directory.mkdir(parents=True)
            GROUPS[group](CommandTimer(directory, size))
            shutil.rmtree(directory)


if __name__ == "__main__":
    main()
