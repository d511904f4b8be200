#!/usr/bin/env python3
"""Plants one bug at a time in a copy of the sources, and requires the simulator to find it."""

import argparse
import os
import re
import shutil
import subprocess
import sys
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
COPY = ROOT / "build-planted"
SIMULATOR = COPY / "build/tests/simulation/simulate"
CORRECT_SIMULATOR = COPY / "simulate-correct"
SEEDS_PER_BATCH = 64

# Each bug is a list of (file, correct text, wrong text).
BUGS = {
    "a missing fsync of a checkpoint": [("src/store/checkpoint_writer.cc", "file->Sync();", "")],
    "a missing fsync of the checkpoint directory": [
        ("src/store/checkpoint_writer.cc", "file_system.SyncDirectory(path.parent_path());", "")
    ],
    "a copy stored without verification": [
        ("src/store/checkpoint_writer.cc", "digest_.GetDigest() != header_.entry.info.digest",
         "false")
    ],
    "a partial copy that counts": [
        ("src/store/checkpoint_writer.cc", "header_.state_size_bytes) return false;",
         "header_.state_size_bytes) return true;")
    ],
    "a missing fsync of the commit log": [
        ("src/store/commit_log.cc", "file->Write(offset, bytes);\n  file->Sync();",
         "file->Write(offset, bytes);")
    ],
    "a checkpoint deleted early": [
        ("src/protocol/commit/retention_limits.cc", "std::min(log_end, limits.common_step)",
         "limits.common_step")
    ],
    "a commit with one copy": [
        ("src/protocol/commit/commit_rule.cc", "return evidence.SpansMachines(holders) ||",
         "return !holders.empty() ||")
    ],
    "an exit before the final step is mirrored": [
        ("src/protocol/termination.cc", "if (!context_.is_finished) return std::nullopt;",
         "if (ledger_.GetCommittedStep() < context_.retention.final_step) return std::nullopt;"
         "if (!context_.is_finished) return outcome_ = NodeOutcome{};")
    ],
    # A microbatch that two replicas have summed leaves the set of one, but not its values.
    "a microbatch counted twice": [
        ("src/stage/gradient_sum.cc", "AddBlock((first", "if (sign > 0) AddBlock((first")
    ],
    "a decode with a stale codec": [
        ("src/codec/envelope.cc", 'require_equal("step", header.step, expected.step.value());', ""),
        ("src/codec/envelope.cc",
         'require_equal("codec digest", header.codec_digest, expected.codec_digest);', ""),
    ],
}

# Only a seed with a faulty worker can show these.
AUDIT_BUGS = {
    "a commit without the audit of its total": [
        ("src/protocol/commit/commit_rule.cc",
         "AuditTotal(*step, state, quorum) != TotalAudit::kConfirmed", "false")
    ],
    "an exclusion for other inputs": [
        ("src/protocol/commit/audit.cc", " || other.first.inputs != group.first.inputs", ""),
        ("src/protocol/commit/audit.cc",
         "if (info.parent_digest != other.info.parent_digest) return false;", "return true;"),
        ("src/protocol/commit/audit.cc",
         "inputs.total_digest == other.authors.begin()->second.total_digest", "true"),
    ],
    "a total that is not checked against its terms": [
        ("src/stage/sum_encoding.cc",
         "value_sum + static_cast<uint64_t>(scalars_.loss) == value_checksum_", "true")
    ],
    "a suspect that commits alone": [
        ("src/protocol/commit/audit_quorum.cc",
         " && FindSuspectOnMachine(evidence, *replica) == nullptr", "")
    ],
}

# Only a faulty machine that takes part in a divided update can show these.
DIVISION_BUGS = {
    "an author that has not recomputed its peers' directions": [
        ("src/protocol/replica/divided_updates.cc",
         "std::ranges::any_of(division.matrices, is_unaudited)",
         "false && std::ranges::any_of(division.matrices, is_unaudited)")
    ],
    "an audit of an update that accepts any direction": [
        ("src/protocol/replica/divided_updates.cc", "unaudited_digest == digest", "true")
    ],
}

# Only a disturbed end of a run can show these.
END_BUGS = {
    "an end on a check of other members": [
        ("src/protocol/durability/mirror_checker.cc",
         "return std::ranges::includes(check.members, HashMembers(workers));", "return true;")
    ],
    "an end on a check without the latest pins": [
        ("src/protocol/durability/mirror_checker.cc",
         "if (check.pin_count != context.pins.entries().size()) return false;", "")
    ],
    "an end on a check from before a suspension": [
        ("src/protocol/durability/finish_tracker.cc", "+ kMessageLifetime) {", "+ seconds(9999)) {")
    ],
    "an end that ignores absent holders": [
        ("src/protocol/durability/mirror_checker.cc", "if (!context_.has_unavailable_worker) {",
         "if (true) {")
    ],
    "an end on unverified files": [
        ("src/protocol/storage/checkpoint_manager.cc",
         "(!entry.is_verified || info.step > ledger_.GetDurableStep())",
         "(info.step > ledger_.GetDurableStep())")
    ],
}


def build_simulator(thread_count):
    subprocess.run(["cmake", "--build", "build", "--target", "simulate", f"-j{thread_count}"],
                   cwd=COPY, check=True, stdout=subprocess.DEVNULL)


def build_with_bug(edits, thread_count):
    originals = {path: (COPY / path).read_text() for path, _, _ in edits}
    for path, correct_text, wrong_text in edits:
        source = (COPY / path).read_text()
        if source.count(correct_text) != 1:
            sys.exit(f"expected exactly one {correct_text!r} in {path}")
        (COPY / path).write_text(source.replace(correct_text, wrong_text))
    build_simulator(thread_count)
    for path, source in originals.items():
        (COPY / path).write_text(source)


def list_failures(simulator, arguments):
    """Returns each failing seed with its message."""
    result = subprocess.run([simulator, *arguments], stdout=subprocess.PIPE, text=True)
    return re.findall(r"^seed (\d+): (.*)", result.stdout, re.MULTILINE)


def find_bug(seed_count, arguments):
    """Describes the first seed that fails with the planted bug and passes without it."""
    for first_seed in range(0, seed_count, SEEDS_PER_BATCH):
        batch = [f"--seed={first_seed}",
                 f"--count={min(SEEDS_PER_BATCH, seed_count - first_seed)}"]
        for seed, message in list_failures(SIMULATOR, batch + arguments):
            if not list_failures(CORRECT_SIMULATOR, [f"--seed={seed}", "--count=1", *arguments]):
                return f"seed {seed}: {message}"
    return None


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--count", type=int, default=400,
                        help="seeds per bug; audit bugs get 5x, and bugs of the end 2x")
    parser.add_argument("--threads", type=int, default=len(os.sched_getaffinity(0)))
    parser.add_argument("--filter", default="", help="only the bugs whose name has this text")
    options = parser.parse_args()
    shutil.rmtree(COPY, ignore_errors=True)
    shutil.copytree(ROOT, COPY, ignore=lambda directory, names: [
        name for name in names
        if Path(directory) == ROOT and name.startswith((".git", "build", "data", "runs", "dist"))])
    subprocess.run(["cmake", "--preset", "release"], cwd=COPY, check=True,
                   stdout=subprocess.DEVNULL)
    build_simulator(options.threads)
    shutil.copy(SIMULATOR, CORRECT_SIMULATOR)
    missed_bugs = []
    for bugs, seed_count, arguments in [
            (BUGS, options.count, []), (AUDIT_BUGS, 5 * options.count, ["--faulty-worker"]),
            (DIVISION_BUGS, options.count, ["--faulty-machine", "--divided-updates"]),
            (END_BUGS, 2 * options.count, ["--ends"])]:
        names = [name for name in bugs if options.filter in name]
        if names:
            subprocess.run([CORRECT_SIMULATOR, f"--count={seed_count}",
                            f"--threads={options.threads}", *arguments], check=True)
        for name in names:
            build_with_bug(bugs[name], options.threads)
            failure = find_bug(seed_count, [f"--threads={options.threads}", *arguments])
            print(f"{name}: {failure or 'not found'}", flush=True)
            if failure is None:
                missed_bugs.append(name)
    if missed_bugs:
        sys.exit(f"not found: {', '.join(missed_bugs)}")


if __name__ == "__main__":
    main()
