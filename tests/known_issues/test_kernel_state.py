"""What a rank can tell of a snapshot, though it should not."""

import os

import pytest

from tests.directory.rig import Job


def known(reason, condition=True):
    return pytest.mark.xfail(condition, reason=reason, raises=AssertionError, strict=True)


@known("a private directory borrows it from the machine's copy")
def test_a_large_shipped_file_has_one_link(tmp_path):
    rank = Job(tmp_path, "private", shipped={"input.gz": bytes(5 << 20)}).ranks[0]
    assert os.stat(f"{rank.cwd}/input.gz").st_nlink == 1
