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


@known("the kernel starts a restored process's counters at zero, and only `getrusage` is corrected")
async def test_the_count_of_page_faults_in_proc_goes_on_after_a_move():
    before = "page = mmap.mmap(-1, 4096)\nfor _ in range(30_000): page[0] = 1; page.madvise(mmap.MADV_DONTNEED)"
    await expect_no_difference(before, "print(int(open('/proc/self/stat').read().split()[9]) >= 30_000)")
