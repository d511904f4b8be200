"""M525: the [checkpoint] settings of a worker outlast its replacement at the same address."""

from launched_run import ENDLESS_RUN, check_success
from worker_cluster import FixedAddressGroup


def test_a_replaced_worker_keeps_its_rule_until_it_is_forgotten(run):
    group = FixedAddressGroup(run, {**ENDLESS_RUN, "model.layers_per_stage": [1],
                                    "checkpoint.keep_snapshots": 1}, names="ab")
    group.start("a", 0, "--set=checkpoint.keep_snapshots=1000")
    group.start("b", 0)
    group.wait_for_log("b", "worker a has other [checkpoint] settings")
    group.wait_for_step("b", 10)
    group.kill("a")
    group.wait_for_status("b", lambda status: any(
        worker["state"] == "unreachable" for worker in status["workers"]), "a is unreachable")
    group.addresses["c"] = group.get_address("a")
    group.start("c", 0, join="b")
    group.wait_for_step("c", len(group.read_commits("b")) + 10)
    status = group.wait_for_status("b", lambda status: sorted(
        worker["name"] for worker in status["workers"]) == ["b", "c"], "c has replaced a")
    assert [worker["name"] for worker in status["departed_workers"]] == ["a"]
    check_success(group.query("forget", "b", "a"))
    assert not group.read_status("b")["departed_workers"]
