"""A fork of paused workers without --fork-at waits for the archive's first listing."""

import socket

from archive_helpers import ArchivedCluster
from launched_run import check_success
from run_layout import read_history


def test_paused_workers_with_a_silent_bucket_are_forked_only_with_a_step(run, monkeypatch):
    cluster = ArchivedCluster(run, "", {"a": (0, "east")}, {"model.layers_per_stage": [1]})
    cluster.start_members()
    assert cluster.wait_for_exit() == [0]
    with socket.create_server(("127.0.0.1", 0)) as listener:
        endpoint = f"http://127.0.0.1:{listener.getsockname()[1]}"
        for name, value in {"AWS_ENDPOINT_URL_S3": endpoint, "AWS_ACCESS_KEY_ID": "test",
                            "AWS_SECRET_ACCESS_KEY": "test", "NO_PROXY": "127.0.0.1"}.items():
            monkeypatch.setenv(name, value)
        cluster.start_members("--paused", "--set=checkpoint.archive=s3://silent-bucket/run")
        cluster.wait_for_pause("a")
        result = cluster.query("fork", "a", "--set=training.steps=40")
        assert result.returncode == 1 and "may have later steps" in result.stderr, result
        assert "has not listed s3://silent-bucket/run" in result.stderr
        assert len(read_history(cluster.get_directory("a"))) == 1
        check_success(cluster.query("fork", "a", "--set=training.steps=40", "--fork-at", 30))
        cluster.kill("a")
