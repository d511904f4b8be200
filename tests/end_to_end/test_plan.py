"""`farpipe plan` writes a configuration that `farpipe launch` runs."""

import json

from launched_run import check_success, create_worker, run_farpipe


def test_proposal_for_unassigned_machines_launches(run):
    machines = [create_worker(f"m{index}", 0, site, speed=speed) for index, (site, speed) in
                enumerate([("east", 1), ("east", 0.5), ("west", 1), ("west", 1), ("east", 1)])]
    run.configure(machines, {"training.steps": 3})
    proposal_path = run.directory / "proposal.toml"
    result = run_farpipe("plan", run.config_path, "--json", "--output", proposal_path)
    plan = json.loads(check_success(result).stdout)
    assert sum(stage["layers"] for stage in plan["stages"]) == 3
    assert plan["step_seconds"] > 0

    refusal = run_farpipe("plan", run.config_path, "--output", run.config_path)
    assert refusal.returncode == 1 and "exists" in refusal.stderr

    run.config_path = proposal_path
    assert "s per step" in run_farpipe("plan", proposal_path, "--predict-only").stdout
    run.check_finished(run.launch())
