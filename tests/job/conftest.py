"""The fixture that the tests of jobs share."""

import sys

import pytest


@pytest.fixture(autouse=True)
def own_import_path(monkeypatch):
    """Loading a job puts its folder on the import path, which must not reach other tests."""
    monkeypatch.setattr(sys, "path", sys.path[:])
