#!/usr/bin/env python3
"""Times training with each architecture feature, and evaluate, generate and export.

    benchmarks/model_features.py --binary build/farpipe

Training uses fenmark's shapes on one thread, with documents of 256 tokens on average. The other
commands use a model of 30 layers, a vocabulary of 49,152 and a context of 4,096 (177M parameters).
"""

import argparse
import concurrent.futures
import json
import pathlib
import random
import struct
import subprocess
import tempfile
import time

CONFIG_PATH = pathlib.Path(__file__).resolve().parents[1] / "configs" / "fenmark.toml"
TEXT_PATH = pathlib.Path("/usr/share/common-licenses/GPL-3")
END_TOKEN = 2
GENERATED_TOKEN_COUNT = 100
FEATURES: dict[str, list[str]] = {
    "none": [],
    "grouped_heads": ["model.num_key_value_heads=2"],
    "qk_norm": ["model.qk_norm=true"],
    "attention_bias": ["model.attention_bias=true"],
    "z_loss": ["training.z_loss=1e-4"],
    "mask_documents": ["training.mask_documents=true",
                       f"training.end_of_document_token={END_TOKEN}"],
}
INFERENCE_SETTINGS = [
    "model={vocab_size=49152,hidden_size=576,intermediate_size=1536,num_attention_heads=9}",
    "model.layers_per_stage=[10,10,10]", "optimizer={name='adamw',learning_rate=1e-5}",
    "training={steps=1,microbatches=1,sequence_length=4096,validation_microbatches=1}",
]


def time_command(*command: object) -> float:
    start = time.perf_counter()
    subprocess.run([str(word) for word in command], check=True, stdout=subprocess.DEVNULL)
    return time.perf_counter() - start


def write_documents(path: pathlib.Path) -> None:
    generator = random.Random(1)
    tokens = [END_TOKEN if generator.random() < 1 / 256 else generator.randrange(3, 4096)
              for _ in range(1 << 18)]
    header = struct.pack("<3i", 20240520, 1, len(tokens)).ljust(1024, b"\0")
    path.write_bytes(header + struct.pack(f"<{len(tokens)}H", *tokens))


def time_training(binary: str, output_directory: pathlib.Path, settings: list[str],
                  thread_count: int) -> float:
    return time_command(binary, "train", CONFIG_PATH, "--output", output_directory,
                        "--threads", thread_count, *(f"--set={entry}" for entry in settings))


def time_features(arguments: argparse.Namespace, directory: pathlib.Path) -> dict[str, float]:
    """Returns the seconds of a step of 16 microbatches, start-up included. All run at once."""
    write_documents(directory / "documents.bin")
    settings = [f"data.train={directory}/documents.bin", "data.validation=[]",
                "training={steps=1,microbatches=16}", *arguments.set]
    with concurrent.futures.ThreadPoolExecutor(len(FEATURES)) as executor:
        futures = {name: executor.submit(time_training, arguments.binary, directory / name,
                                         settings + FEATURES[name], 1)
                   for name in arguments.features}
    return {f"train_{name}": future.result() for name, future in futures.items()}


def time_inference(arguments: argparse.Namespace, directory: pathlib.Path) -> dict[str, float]:
    corpus, run = directory / "corpus", directory / "inference"
    time_command(arguments.binary, "prepare", TEXT_PATH, "--vocab-size", 1000, "--output", corpus)
    time_training(arguments.binary, run, [
        f"data.train={corpus}/train_*.bin", f"data.validation={directory}/documents.bin",
        *INFERENCE_SETTINGS, *arguments.set], 16)

    def time_generation(prompt: str, token_count: int) -> float:
        return time_command(arguments.binary, "generate", run, "--prompt", prompt, "--threads",
                            arguments.threads, "--temperature", 0, "--max-tokens", token_count)

    results = {}
    for name, prompt in [("short", "The"), ("long", TEXT_PATH.read_text()[:9000])]:
        first_seconds = time_generation(prompt, 1)
        results[f"{name}_prompt_first_token"] = first_seconds
        results[f"{name}_prompt_per_token"] = (
            time_generation(prompt, 1 + GENERATED_TOKEN_COUNT) - first_seconds
        ) / GENERATED_TOKEN_COUNT
    results["evaluate_16384_tokens"] = time_command(
        arguments.binary, "evaluate", run, "--microbatches", 4, "--threads", arguments.threads)
    results["export"] = time_command(arguments.binary, "export", run, "--output", run / "export")
    return results


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", default="build/farpipe")
    parser.add_argument("--threads", type=int, default=4, help="of evaluate and generate")
    parser.add_argument("--features", nargs="*", choices=FEATURES, default=list(FEATURES))
    parser.add_argument("--set", action="append", default=[], help="a setting of every run")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as name:
        directory = pathlib.Path(name)
        seconds = {**time_features(arguments, directory), **time_inference(arguments, directory)}
    print(json.dumps({name: round(value, 4) for name, value in seconds.items()}))


if __name__ == "__main__":
    main()
