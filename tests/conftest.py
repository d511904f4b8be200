import os

import pytest
from failure_report import FailureReport
from s3_bucket import S3Bucket


def pytest_configure(config):
    config.pluginmanager.register(FailureReport())


@pytest.fixture(autouse=True)
def isolate_aws_settings(monkeypatch):
    """No test reads the user's credentials, or sends a request beyond loopback."""
    for name in [name for name in os.environ if name.startswith("AWS_")]:
        monkeypatch.delenv(name)
    monkeypatch.setenv("AWS_SHARED_CREDENTIALS_FILE", os.devnull)
    monkeypatch.setenv("AWS_CONFIG_FILE", os.devnull)
    # libcurl refuses this port before it connects.
    monkeypatch.setenv("AWS_ENDPOINT_URL", "http://127.0.0.1:99999")
    monkeypatch.setenv("no_proxy", "127.0.0.1", prepend=",")


@pytest.fixture
def s3(isolate_aws_settings, monkeypatch):
    """An S3Bucket that every process of the test uses."""
    if "FARPIPE_TEST_S3_ENDPOINT" not in os.environ:
        pytest.skip("needs scripts/run_with_s3_server.py")
    bucket = S3Bucket(os.environ["FARPIPE_TEST_S3_ENDPOINT"])
    for name, value in bucket.environment.items():
        monkeypatch.setenv(name, value)
    yield bucket
    bucket.close()
