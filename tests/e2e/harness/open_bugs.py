"""Tests of docs/known-issues.md. Each asserts what is right, and is expected to fail."""

import pytest


class OpenBugError(Exception):
    """Only this counts as the expected failure, so a broken set-up still fails its test."""


def open_bug(journal, race=False):
    """`journal` names the bug's file in `journal/bugs`. Unless it is a `race`, passing fails."""
    return pytest.mark.xfail(raises=OpenBugError, strict=not race, reason=journal)


def expect(is_right, what):
    if not is_right:
        raise OpenBugError(what)
