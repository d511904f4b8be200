"""Ends pytest's output with each failed test's assertion, and the last lines of its workers' logs.

.ci/run repeats this section at its own end.
"""

import re

HEADING = "Causes of the failed tests:"
ERROR_LINE_COUNT = 12
LOG_LINE_COUNT = 4


def format_failure(report, output):
    """`output` is the test's captured output, which ends with LaunchedRun.format_logs."""
    text = report.longreprtext
    lines = [f"FAILED {report.nodeid} ({report.when})",
             " -> ".join(re.findall(r"^(\S+\.py:\d+): ", text, re.MULTILINE)),
             *(re.findall(r"^E .*", text, re.MULTILINE) or text.splitlines())[:ERROR_LINE_COUNT]]
    for log in re.split(r"^--- (?=/)", output, flags=re.MULTILINE)[1:]:
        path, *log_lines = log.splitlines()
        events = [line for line in log_lines if line and not line.startswith("step ")]
        progress = [line for line in log_lines if line.startswith("step ")]
        lines += [f"--- {path}", *events[-LOG_LINE_COUNT:], *progress[-1:]]
    return "\n".join(lines)


class FailureReport:
    """A pytest plugin."""

    def __init__(self):
        self.failures = []
        self.outputs = {}

    def pytest_runtest_logreport(self, report):
        if report.failed:
            self.failures.append(report)
        if self.failures:
            self.outputs[report.nodeid] = report.capstdout

    def pytest_unconfigure(self, config):
        if self.failures and not hasattr(config, "workerinput"):
            print(HEADING, *(format_failure(report, self.outputs[report.nodeid])
                             for report in self.failures), sep="\n")
