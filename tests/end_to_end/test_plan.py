"""`farpipe plan` writes a configuration that `farpipe launch` runs."""

import itertools
import json
import tomllib

import pytest

from fork_helpers import format_overrides
from launched_run import FIXED_STAGES, SITES, check_success, create_worker, run_farpipe, write_toml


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


def test_slow_links_get_a_relay_site_and_the_proposal_launches(run):
    machines = [{"name": f"{site}{index}", "site": site}
                for site, size in zip(SITES, [4, 4, 2]) for index in range(size)]
    run.configure(machines, {"training.steps": 3, "training.microbatches": 16,
                             "model.layers_per_stage": [1, 1, 1, 1]}, mbit_per_second=1)
    proposal_path = run.directory / "proposal.toml"
    result = run_farpipe("plan", run.config_path, "--teraflops=0.001", "--json",
                         "--output", proposal_path)
    assert json.loads(check_success(result).stdout)["relay_workers"] == ["west0", "west1"]

    run.config_path = proposal_path
    # A relay worker rightly becomes the guest of a stage whose replicas are measured as slow.
    run.check_finished(run.launch(*format_overrides(FIXED_STAGES)))
    workers = run.read_summary()["workers"]
    assert workers["west0"]["hosted_stages"] == workers["west1"]["hosted_stages"] == []


def test_link_to_an_unknown_site_is_refused(run):
    run.configure([{"name": "a", "site": "east"}, {"name": "b", "site": "west"}],
                  {"model.layers_per_stage": [1, 1]})

    def run_plan(site):
        return run_farpipe("plan", run.config_path, "--teraflops=0.01", "--json",
                           f"--set=cluster.links=[{{sites=['east', '{site}'], mbit_per_second=1}}]")

    check_success(run_plan("west"))
    result = run_plan("West")
    assert result.returncode == 1 and "West" in result.stderr


def test_proposal_is_not_slower_than_a_partial_assignment(run):
    write_toml(run.config_path, {
        "model.layers_per_stage": [0, 2, 0], "model.hidden_size": 128, "model.vocab_size": 50000,
        "training.microbatches": 4, "training.sequence_length": 256, "compression.ratio": 1,
        "cluster.links": [{"sites": ["east", "west"], "mbit_per_second": 200}],
        "cluster.workers": [
            create_worker("w0", 0), {"name": "w1", "site": "east"}, create_worker("w4", 1, "west"),
            create_worker("w2", 2, speed=0.05), {"name": "w3", "site": "east", "speed": 0.05}]})

    def predict_step_seconds(*options):
        result = run_farpipe("plan", run.config_path, "--teraflops=0.1", "--json", *options)
        return json.loads(check_success(result).stdout)["step_seconds"]

    assert predict_step_seconds() <= 1.1 * predict_step_seconds("--predict-only")


def test_a_saved_profile_repeats_the_prediction(run):
    run.configure([create_worker(f"m{stage}", stage, "east") for stage in range(3)], {})
    command = ["plan", run.config_path, "--predict-only", "--json"]
    profile_path = run.directory / "profile.json"
    profile_path.write_text(check_success(run_farpipe(*command)).stdout)
    plan = json.loads(profile_path.read_text())
    assert plan["simulated_workers"] == 3
    for stage in plan["stages"]:
        stage["forward_seconds"] = 1
    profile_path.write_text(json.dumps(plan))
    outputs = [check_success(run_farpipe(*command, "--profile", profile_path)).stdout
               for _ in range(2)]
    assert outputs[0] == outputs[1]
    assert json.loads(outputs[0])["step_seconds"] > plan["simulated_microbatches"]

    refusal = run_farpipe(*command, "--profile", profile_path,
                          "--set=model.layers_per_stage=[1,2,1]")
    assert refusal.returncode == 1 and "model.layers_per_stage" in refusal.stderr
    refusal = run_farpipe(*command, "--profile", run.config_path)
    assert refusal.returncode == 1 and "is not the output of" in refusal.stderr


def test_tasks_are_timed_with_the_workers_threads_and_progress_is_printed(run):
    run.configure([create_worker("m0", 0, threads=2), create_worker("m1", 1)],
                  {"model.layers_per_stage": [1, 1]})
    result = check_success(run_farpipe("plan", run.config_path, "--predict-only", "--json"))
    assert "timing the tasks on this machine (threads per worker: 2," in result.stderr
    assert "simulating the run (workers: 2," in result.stderr
    assert json.loads(result.stdout)["step_seconds"] > 0


def test_ratios_follow_the_loss_budget(run):
    workers = [create_worker(f"m{stage}", stage, site)
               for stage, site in enumerate(["east", "east", "west"])]
    run.configure(workers, {
        "model.hidden_size": 512, "training.microbatches": 64, "training.sequence_length": 2048})

    def propose(max_percent):
        return json.loads(check_success(run_farpipe(
            "plan", run.config_path, "--json", "--teraflops", 1, "--lan-mbit-per-second", 5,
            "--set=compression.standard_model=false", "--max-loss-gap", max_percent,
            is_long=True)).stdout)

    plans = {max_percent: propose(max_percent) for max_percent in [0, 0.5, 10]}
    assert all(plan["loss_gap_percent"] <= max_percent for max_percent, plan in plans.items())
    assert plans[0]["step_seconds"] > plans[0.5]["step_seconds"] > plans[10]["step_seconds"]


def test_document_masks_need_no_token_files(run):
    run.configure([create_worker(f"m{stage}", stage, "east") for stage in range(3)],
                  {"training.mask_documents": True, "data.train": "absent/*.bin"})
    check_success(run_farpipe("plan", run.config_path, "--output", run.directory / "plan.toml"))
    assert "mask_documents = true" in (run.directory / "plan.toml").read_text()


@pytest.mark.parametrize("site_sizes, single_replica_count", [
    ([4, 2, 2], 0), ([5, 3], 0), ([4, 2], 2), ([4], 4)])
def test_each_stage_gets_two_machines_where_they_exist(run, site_sizes, single_replica_count):
    """The links are so slow that the first site alone would be the fastest."""
    sites = SITES[:len(site_sizes)]
    # In one site, `plan` would keep workers without a home stage, which is faster than its search.
    home_stage = {"stage": 0} if len(sites) == 1 else {}
    write_toml(run.config_path, {
        "model.layers_per_stage": [1, 1, 1, 1], "training.microbatches": 8, "compression.ratio": 1,
        "cluster.links": [{"sites": list(pair), "mbit_per_second": 10}
                          for pair in itertools.combinations(sites, 2)],
        "cluster.workers": [{"name": f"{site}{index}", "site": site, **home_stage}
                            for site, size in zip(sites, site_sizes) for index in range(size)]})
    path = run.directory / "plan.toml"
    text = check_success(run_farpipe("plan", run.config_path, "--teraflops=1", "--output",
                                     path)).stdout
    stages = [worker["stage"] for worker in tomllib.loads(path.read_text())["cluster"]["workers"]]
    assert set(stages) == set(range(4))
    assert [stages.count(stage) for stage in range(4)].count(1) == single_replica_count
    assert ("one replica only" in text) == (single_replica_count > 0)


def test_replicas_behind_a_slow_link_are_reported_as_lagging(run):
    write_toml(run.config_path, {
        "model.layers_per_stage": [1, 1, 1, 1], "training.microbatches": 8, "compression.ratio": 1,
        "cluster.links": [{"sites": SITES[:2], "mbit_per_second": 10}],
        "cluster.workers": [{"name": f"{site}{index}", "site": site}
                            for site, size in zip(SITES, [4, 2]) for index in range(size)]})
    plan = json.loads(check_success(run_farpipe(
        "plan", run.config_path, "--teraflops=1", "--predict-only", "--json")).stdout)
    assert plan["lagging_replica_stages"] == [0, 1, 2, 3]
    # No stage is computed faster once half of the machines are gone.
    for loss in plan["site_losses"].values():
        assert loss["step_seconds"] >= max(stage["limit_seconds"] for stage in plan["stages"])


@pytest.mark.parametrize("options", [[], ["--max-ratio=8"]])
def test_output_has_only_given_and_decided_settings(run, options):
    write_toml(run.config_path, {
        "model.layers_per_stage": [1, 1], "training.validation_microbatches": 3,
        "compression.ratio": 1, "cluster.links": [{"sites": SITES[:2], "mbit_per_second": 10}],
        "cluster.workers": [{"name": f"m{index}", "site": SITES[index % 2]} for index in range(4)]})
    path = run.directory / "plan.toml"
    command = ["plan", "--teraflops=1", "--json"]
    plan = json.loads(check_success(run_farpipe(
        *command, run.config_path, "--set=training.seed=5", "--output", path, *options)).stdout)
    settings = tomllib.loads(path.read_text())
    assert set(settings) == {"model", "training", "compression", "cluster"}
    assert settings["training"] == {"seed": 5, "validation_microbatches": 3}
    assert list(settings["model"]) == ["layers_per_stage"]
    assert set(settings["compression"]) <= {"ratio", "boundary"}
    prediction = json.loads(check_success(run_farpipe(*command, path, "--predict-only")).stdout)
    for key in ["step_seconds", "loss_gap_percent"]:
        assert prediction[key] == pytest.approx(plan[key], rel=1e-3)
