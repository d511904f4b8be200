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


def test_ratios_follow_the_loss_budget(run):
    workers = [create_worker(f"m{stage}", stage, site)
               for stage, site in enumerate(["east", "east", "west"])]
    run.configure(workers, {
        "model.hidden_size": 512, "training.microbatches": 64, "training.sequence_length": 2048})

    def propose(max_percent):
        return json.loads(check_success(run_farpipe(
            "plan", run.config_path, "--json", "--teraflops", 1, "--lan-mbit-per-second", 5,
            "--set=compression.standard_model=false", "--max-loss-gap", max_percent)).stdout)

    plans = {max_percent: propose(max_percent) for max_percent in [0, 0.5, 10]}
    assert all(plan["loss_gap_percent"] <= max_percent for max_percent, plan in plans.items())
    assert plans[0]["step_seconds"] > plans[0.5]["step_seconds"] > plans[10]["step_seconds"]
