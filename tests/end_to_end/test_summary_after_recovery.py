"""summary.json after an invocation that commits no step."""

import json

import pytest

from fork_helpers import train_commits
from released_runs import configure_run


@pytest.mark.parametrize("reported_step_count", [2, 4])
def test_summary_describes_the_last_step(run, reported_step_count):
    configure_run(run, {"training.steps": 4})
    commits = train_commits(run)
    summary_path = run.directory / "train/summary.json"
    summary_text = summary_path.read_text()
    train_commits(run)
    assert summary_path.read_text() == summary_text

    # An invocation stopped after step 2, and the next one was killed after its last commit.
    summary_path.write_text(json.dumps(
        {**json.loads(summary_text), "step": 2, "digest": commits[1]["digest"]}))
    commits_path = run.directory / "train/commits.jsonl"
    commits_path.write_text(
        "".join(commits_path.read_text().splitlines(keepends=True)[:reported_step_count]))
    assert train_commits(run) == commits
    summary = json.loads(summary_path.read_text())
    assert (summary["step"], summary["digest"]) == (4, commits[-1]["digest"])
