import pytest

pytest.register_assert_rewrite("cluster_run")

from cluster_run import ClusterRun  # noqa: E402


@pytest.fixture
def run(tmp_path):
    """A ClusterRun whose processes end with the test. pytest shows its logs after a failure."""
    cluster_run = ClusterRun(tmp_path)
    yield cluster_run
    cluster_run.kill_processes()
    print(cluster_run.format_logs())
