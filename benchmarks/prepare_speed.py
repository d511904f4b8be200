#!/usr/bin/env python3
"""Times `farpipe prepare --tokenizer` against the tokenizer's library alone.

The library gets the documents in memory, in batches, on as many threads as `prepare`; only its
calls are timed. `prepare` is timed as a whole: it also parses, hashes, writes and syncs. Run this
with the Python of `make peer`.
"""

import argparse
import itertools
import json
import os
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from pathlib import Path

BATCH_DOCUMENTS = 8192


def load_encoder(path: Path, thread_count: int) -> Callable[[list[str]], object]:
    if path.suffix == ".json":
        os.environ["RAYON_NUM_THREADS"] = str(thread_count)
        import tokenizers
        tokenizer = tokenizers.Tokenizer.from_file(str(path))
        return lambda texts: tokenizer.encode_batch_fast(texts, add_special_tokens=False)
    import sentencepiece
    processor = sentencepiece.SentencePieceProcessor(model_file=str(path))
    return lambda texts: processor.encode(texts, num_threads=thread_count)


def time_library(input_path: Path, encode: Callable[[list[str]], object]) -> float:
    seconds = 0.0
    with input_path.open("rb") as file:
        while texts := [json.loads(line)["text"]
                        for line in itertools.islice(file, BATCH_DOCUMENTS)]:
            start = time.monotonic()
            encode(texts)
            seconds += time.monotonic() - start
    return seconds


def time_prepare(arguments: argparse.Namespace) -> float:
    with tempfile.TemporaryDirectory() as directory:
        start = time.monotonic()
        subprocess.run([arguments.farpipe, "prepare", arguments.input, "--output", directory,
                        "--tokenizer", arguments.tokenizer, "--threads", str(arguments.threads)],
                       env={**os.environ, "FARPIPE_PYTHON": sys.executable}, check=True,
                       capture_output=True)
        return time.monotonic() - start


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("input", type=Path, help="JSON Lines with the field `text`")
    parser.add_argument("tokenizer", type=Path, help="a tokenizer.model or a tokenizer.json")
    parser.add_argument("--threads", type=int, default=8, help="default: 8")
    parser.add_argument("--repeats", type=int, default=3, help="default: 3")
    parser.add_argument("--farpipe", default="build/farpipe", help="default: build/farpipe")
    arguments = parser.parse_args()
    encode = load_encoder(arguments.tokenizer, arguments.threads)
    for _ in range(arguments.repeats):
        library_seconds = time_library(arguments.input, encode)
        prepare_seconds = time_prepare(arguments)
        print(f"library {library_seconds:.1f} s, prepare {prepare_seconds:.1f} s: "
              f"{library_seconds / prepare_seconds:.0%} of the library's speed", flush=True)


if __name__ == "__main__":
    main()
