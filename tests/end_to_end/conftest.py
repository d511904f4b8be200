import pytest
from disk_faults import DiskFaults

pytest.register_assert_rewrite("launched_run")

from launched_run import LaunchedRun  # noqa: E402


@pytest.fixture(autouse=True)
def check_sanitizer_reports(tmp_path_factory, monkeypatch):
    """A sanitizer may end a worker that the test does not watch, or that `launch` restarts."""
    directory = tmp_path_factory.mktemp("sanitizer")
    for name in ["ASAN_OPTIONS", "TSAN_OPTIONS", "UBSAN_OPTIONS"]:
        monkeypatch.setenv(name, f"log_path={directory}/report", prepend=":")
    # disk_faults.c is preloaded before ASan's runtime.
    monkeypatch.setenv("ASAN_OPTIONS", "verify_asan_link_order=0", prepend=":")
    yield
    reports = [path.read_text() for path in directory.iterdir()]
    assert not reports, reports[0]


@pytest.fixture
def run(tmp_path):
    """A LaunchedRun whose processes end with the test. pytest shows its logs after a failure."""
    launched_run = LaunchedRun(tmp_path)
    yield launched_run
    launched_run.kill_processes()
    print(launched_run.format_logs())


@pytest.fixture
def faults(tmp_path, monkeypatch):
    """Applies to every process of the test."""
    disk_faults = DiskFaults(tmp_path)
    for name, value in disk_faults.environment.items():
        monkeypatch.setenv(name, value)
    return disk_faults
