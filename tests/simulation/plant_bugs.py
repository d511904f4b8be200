#!/usr/bin/env python3
"""Plants one bug at a time in a copy of the sources, and requires the simulator to find it."""

import argparse
import shutil
import subprocess
import sys
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
COPY = ROOT / "build-planted"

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
        ("src/store/commit_log.cc", "file->Truncate(end.segment_size_bytes);\n  }\n  file->Sync();",
         "file->Truncate(end.segment_size_bytes);\n  }")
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
        ("src/protocol/termination.cc", "!context_.is_final_step_mirrored || ", "")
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
    "a suspect that commits alone": [
        ("src/protocol/commit/audit_quorum.cc",
         " && FindSuspectOnMachine(evidence, *replica) == nullptr", "")
    ],
}


def run_simulator(arguments):
    """Builds the copy, and returns the simulator's exit status and output lines."""
    subprocess.run(["cmake", "--build", "build", "--target", "simulate"], cwd=COPY, check=True,
                   stdout=subprocess.DEVNULL)
    result = subprocess.run([COPY / "build/tests/simulation/simulate", *arguments],
                            stdout=subprocess.PIPE, text=True)
    return result.returncode, result.stdout.splitlines()


def run_with_bug(edits, arguments):
    originals = {path: (COPY / path).read_text() for path, _, _ in edits}
    for path, correct_text, wrong_text in edits:
        source = (COPY / path).read_text()
        if source.count(correct_text) != 1:
            sys.exit(f"expected exactly one {correct_text!r} in {path}")
        (COPY / path).write_text(source.replace(correct_text, wrong_text))
    result = run_simulator(arguments)
    for path, source in originals.items():
        (COPY / path).write_text(source)
    return result


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--count", type=int, default=400, help="seeds per bug; audit bugs get 5x")
    seed_count = parser.parse_args().count
    shutil.rmtree(COPY, ignore_errors=True)
    shutil.copytree(ROOT, COPY, ignore=lambda directory, names: [
        name for name in names
        if Path(directory) == ROOT and name.startswith((".git", "build", "data", "runs", "dist"))])
    subprocess.run(["cmake", "--preset", "release"], cwd=COPY, check=True,
                   stdout=subprocess.DEVNULL)
    missed_bugs = []
    for bugs, arguments in [(BUGS, [f"--count={seed_count}"]),
                            (AUDIT_BUGS, [f"--count={5 * seed_count}", "--faulty-worker"])]:
        if run_simulator(arguments)[0] != 0:
            sys.exit("the simulator fails without a planted bug")
        for name, edits in bugs.items():
            exit_status, lines = run_with_bug(edits, arguments)
            if exit_status == 1 and len(lines) > 1:
                print(f"{name}: {lines[-1].split(';')[0]}\n    {lines[0]}", flush=True)
            else:
                missed_bugs.append(name)
    if missed_bugs:
        sys.exit(f"not found: {', '.join(missed_bugs)}")


if __name__ == "__main__":
    main()
