"""Marks the assertion of an open bug as expected to fail. journal/bugs.md lists the bugs."""
import contextlib

import pytest


@contextlib.contextmanager
def expect_failure(bug_id):
    """Ends the test as xfailed if the block raises AssertionError.

    The block holds only the bug's own assertion, so that a failed set-up fails the test. A block
    that passes fails the test too.
    """
    try:
        yield
    except AssertionError as error:
        pytest.xfail(f"bug {bug_id}: {error}")
    pytest.fail(f"bug {bug_id} no longer shows: remove this mark and the README's known issue")
