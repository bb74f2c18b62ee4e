"""Marks the tests of bugs that are still open. docs/known-issues.md lists each of them."""

import pytest


class PromiseViolation(AssertionError):
    """The system broke a promise, as opposed to a failure of the test's set-up."""


def assert_promise(condition, message):
    if not condition:
        raise PromiseViolation(message)


def expect_violation(reason):
    """Return a mark under which only `assert_promise` may fail. Any other error fails the test.

    The mark is not strict, because several bugs are races that a run can miss.
    """
    return pytest.mark.xfail(reason=reason, raises=PromiseViolation, strict=False)
