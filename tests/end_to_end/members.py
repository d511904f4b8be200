"""The status of a launch also lists workers that have not joined, so their count is no barrier."""


def wait_for_members(run, count, condition=lambda status: True):
    """Returns a status that lists `count` workers, all of them reachable."""
    return run.wait_for_status(
        lambda status: [worker["state"] != "unreachable" for worker in status["workers"]]
        == [True] * count and condition(status), f"{count} workers have joined")
