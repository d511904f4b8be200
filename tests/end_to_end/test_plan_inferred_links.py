"""Workers know only the links in their configuration, so `plan` may rely on no other."""

import json
import tomllib

from launched_run import SITES, check_success, run_farpipe


def test_a_proposal_neither_lists_an_inferred_link_nor_relays_for_it(run):
    """With all three links listed, this cluster gets west as a relay site."""
    machines = [{"name": f"{site}{index}", "site": site}
                for site, size in zip(SITES, [4, 4, 2]) for index in range(size)]
    run.configure(machines, {"training.steps": 3, "training.microbatches": 16,
                             "model.layers_per_stage": [1, 1, 1, 1]})
    listed_sites = [["east", "west"], ["central", "west"]]
    links = ", ".join(f"{{sites = {json.dumps(sites)}, mbit_per_second = 1, round_trip_ms = 8}}"
                      for sites in listed_sites)
    proposal_path = run.directory / "proposal.toml"
    result = check_success(run_farpipe("plan", run.config_path, "--teraflops=0.001", "--json",
                                       f"--set=cluster.links=[{links}]", "--output", proposal_path))
    assert "no link between central and east" in result.stderr
    assert json.loads(result.stdout)["relay_workers"] == []
    proposal = proposal_path.read_text()
    proposed_links = tomllib.loads(proposal)["cluster"]["links"]
    assert all(link["sites"] in listed_sites for link in proposed_links)
    assert '# The prediction assumed 1 Mbit/s and 16 ms between "central" and "east"' in proposal
