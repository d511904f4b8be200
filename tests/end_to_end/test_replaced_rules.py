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

    def list_names(status):
        return [sorted(worker["name"] for worker in status[key])
                for key in ("workers", "departed_workers")]

    group.wait_for_status("b", lambda status: list_names(status) == [["b", "c"], ["a"]],
                          "c has replaced a, which is listed as departed")
    check_success(group.query("forget", "b", "a"))
    group.wait_for_status("b", lambda status: list_names(status) == [["b", "c"], []],
                          "a is forgotten")
