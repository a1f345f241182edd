"""What a rank still finds changed after a move, with no refusal."""

import pytest

from tests.corpus.writing import build
from tests.known_issues.shown import Shown
from tests.snapshot.test_moves import expect_no_difference


def known(reason):
    return pytest.mark.xfail(strict=True, raises=Shown, reason=reason)


@known("nothing compares the libraries that a rank has yet to load")
async def test_a_rank_does_not_load_another_hosts_version_of_a_library(tmp_path):
    def install(version):
        build(tmp_path, f"int version(void) {{ return {version}; }}")

    install(1)
    await expect_no_difference("", f"print(ctypes.CDLL('{tmp_path}/libk.so').version())", lambda: install(2))
