"""What `atexit` handlers and finalizers write at a job's end is not among its files."""

import pytest

from tests.data.at_exit import OpensAFileAtItsEnd, WritesAtExit
from tests.data.common_files import BLOCKS
from tests.data.test_files_of_all_blocks import run


@pytest.mark.xfail(reason="a worker stores its files before its process ends", raises=AssertionError, strict=True)
def test_each_handler_and_finalizer_writes_once_though_its_block_has_moved(shared_cluster, tmp_path):
    files, names = run(shared_cluster, tmp_path, WritesAtExit, "", (3,))
    steps = f"{len(names) // BLOCKS}\n"
    texts = {"handlers": f"first\n{steps}", "built": steps, "set-up": steps}
    expected = {f"{name}-{block}": text for name, text in texts.items() for block in range(BLOCKS)}
    assert {path.name: path.read_text() for path in files} == expected


@pytest.mark.xfail(reason="a worker finalizes the objects of a block that leaves", raises=AssertionError, strict=False)
def test_a_finalizer_that_opens_a_file_writes_to_it_once(shared_cluster, tmp_path):
    files, _ = run(shared_cluster, tmp_path, OpensAFileAtItsEnd, "", (3, 1))
    assert [path.read_text() for path in files] == ["end\n"] * OpensAFileAtItsEnd.blocks
