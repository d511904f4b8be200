#!/usr/bin/env python3
"""Builds a benchmark corpus from the text in Debian packages, with `farpipe prepare`.

The "english" corpus is the GCIDE dictionary and the Linux and Python documentation, followed by as
much of the Linux C source as --min-tokens requires. The "prose" corpus is the same without the
source. The "manpages" corpus is manual pages in 13 other languages. Documents with identical
content are included once. The packages are downloaded with apt-get and not installed, so root is
not needed.
"""

import argparse
import gzip
import hashlib
import json
import os
import re
import struct
import subprocess
import sys
import tarfile
import tempfile
from collections.abc import Callable, Iterable, Iterator
from pathlib import Path

# The checkout, or share/farpipe of an installation.
ROOT_DIRECTORY = Path(__file__).resolve().parent.parent
# A first estimate at vocabulary size 4096. The corpus is rebuilt if it turns out too small.
BYTES_PER_TOKEN = 2.6
ENTRIES_PER_DOCUMENT = 32
MANPAGE_SUFFIXES = ["de", "de-dev", "es", "es-dev", "fr", "fr-dev", "ja", "ja-dev", "pl", "pl-dev",
                    "ru", "ru-dev", "uk", "uk-dev", "cs", "it", "nl", "pt-br", "tr", "zh"]

# Returns the directory that holds the extracted files of the named package.
PackageExtractor = Callable[[str], Path]


def resolve_package(name: str) -> str:
    """Returns the versioned package, such as linux-doc-6.1, that metapackage `name` depends on."""
    output = subprocess.check_output(["apt-cache", "depends", "--important", name], text=True,
                                     env={**os.environ, "LC_ALL": "C"})
    return output.split("Depends:")[1].split()[0]


def extract_package(name: str, cache_directory: Path, work_directory: Path) -> Path:
    if not any(cache_directory.glob(f"{name}_*.deb")):
        subprocess.run(["apt-get", "download", name], cwd=cache_directory, check=True)
    archive = max(cache_directory.glob(f"{name}_*.deb"))
    print(f"reading {archive.name}", file=sys.stderr)
    subprocess.run(["dpkg-deb", "--extract", archive, work_directory / name], check=True)
    return work_directory / name


def read_files(directory: Path, pattern: str) -> Iterator[bytes]:
    for path in sorted(directory.rglob(pattern)):
        if path.is_file() and not path.is_symlink():
            content = path.read_bytes()
            yield gzip.decompress(content) if path.suffix in (".gz", ".dz") else content


def read_c_sources(directory: Path) -> Iterator[bytes]:
    """Yields the .c files in hash order, so that any prefix samples all subsystems."""
    sources = []
    with tarfile.open(next(directory.rglob("linux-source-*.tar.*")), "r|*") as archive:
        for member in archive:
            if member.isfile() and member.name.endswith(".c"):
                file = archive.extractfile(member)
                assert file is not None
                sources.append(file.read())
    yield from sorted(sources, key=lambda source: hashlib.sha256(source).digest())


def split_dictionary(dictionary: bytes) -> Iterator[bytes]:
    """Yields runs of entries as documents, so that validation can hold out some of them."""
    entries = re.split(rb"(?<=\n\n)(?=\S)", dictionary)
    for start in range(0, len(entries), ENTRIES_PER_DOCUMENT):
        yield b"".join(entries[start:start + ENTRIES_PER_DOCUMENT])


def read_prose_documents(extract: PackageExtractor) -> Iterator[bytes]:
    for dictionary in read_files(extract("dict-gcide"), "gcide.dict.dz"):
        yield from split_dictionary(dictionary)
    yield from read_files(extract(resolve_package("linux-doc")), "*.rst.txt")
    yield from read_files(extract(resolve_package("python3-doc")), "*.rst.txt")


def read_english_documents(extract: PackageExtractor) -> Iterator[bytes]:
    yield from read_prose_documents(extract)
    yield from read_c_sources(extract(resolve_package("linux-source")))


def read_manpage_documents(extract: PackageExtractor) -> Iterator[bytes]:
    for suffix in MANPAGE_SUFFIXES:
        yield from read_files(extract(f"manpages-{suffix}") / "usr/share/man", "*.gz")


CORPORA = {"english": read_english_documents, "prose": read_prose_documents,
           "manpages": read_manpage_documents}


def remove_duplicates(documents: Iterable[bytes]) -> Iterator[bytes]:
    digests = set()
    for document in documents:
        digest = hashlib.sha256(document).digest()
        if digest not in digests:
            digests.add(digest)
            yield document


def append_documents(documents: Iterator[bytes], min_bytes: float, path: Path) -> int:
    """Appends documents to the JSON Lines file `path` until `min_bytes`; returns their size."""
    size_bytes = 0
    with path.open("a", encoding="utf-8") as file:
        for document in documents:
            text = document.decode("utf-8", errors="replace")
            print(json.dumps({"text": text}, ensure_ascii=False), file=file)
            size_bytes += len(document)
            if size_bytes >= min_bytes:
                break
    return size_bytes


def count_training_tokens(directory: Path) -> int:
    token_count = 0
    for path in directory.glob("train_*.bin"):
        with path.open("rb") as file:
            token_count += struct.unpack("<3i", file.read(12))[2]
    return token_count


def find_executable() -> Path:
    built = ROOT_DIRECTORY / "build/farpipe"
    return built if built.exists() else ROOT_DIRECTORY.parent.parent / "bin/farpipe"


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--corpus", choices=CORPORA, default="english")
    parser.add_argument("--min-tokens", type=float, default=55e6, help="default: 55e6")
    parser.add_argument("--vocab-size", type=int, default=4096, help="default: 4096")
    parser.add_argument("--output", type=Path, default=ROOT_DIRECTORY / "data/corpus",
                        help="a corpus in this directory is replaced; default: data/corpus")
    parser.add_argument("--package-cache", type=Path, default=ROOT_DIRECTORY / "data/packages",
                        help="directory for the .deb files; default: data/packages")
    parser.add_argument("--farpipe", help="the executable; default: the one beside this script",
                        default=os.environ.get("FARPIPE_BINARY", find_executable()))
    return parser.parse_args()


def main() -> None:
    arguments = parse_arguments()
    arguments.package_cache.mkdir(parents=True, exist_ok=True)
    with tempfile.TemporaryDirectory() as work_directory:
        documents = remove_duplicates(CORPORA[arguments.corpus](
            lambda name: extract_package(name, arguments.package_cache, Path(work_directory))))
        text_path = Path(work_directory, "corpus.jsonl")
        token_count = 0
        while token_count < arguments.min_tokens:
            missing_bytes = (arguments.min_tokens - token_count) * BYTES_PER_TOKEN + 1e6
            if append_documents(documents, missing_bytes, text_path) == 0:
                sys.exit(f"the {arguments.corpus} corpus has only {token_count} training tokens, "
                         f"fewer than --min-tokens ({arguments.min_tokens:.0f})")
            # The recorded losses were measured with a tokenizer without a leading space.
            subprocess.run([arguments.farpipe, "prepare", text_path, "--overwrite", "--vocab-size",
                            str(arguments.vocab_size), "--no-leading-space",
                            "--output", arguments.output], check=True)
            token_count = count_training_tokens(arguments.output)


if __name__ == "__main__":
    main()
