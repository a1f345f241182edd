"""What `atexit` handlers and finalizers write at a job's end is among its files."""

from tests.data.at_exit import WritesAtExit
from tests.data.common_files import BLOCKS
from tests.data.test_files_of_all_blocks import run


def test_each_handler_and_finalizer_writes_once_though_its_block_has_moved(shared_cluster, tmp_path):
    files, names = run(shared_cluster, tmp_path, WritesAtExit, "", (3,))
    steps = f"{len(names) // BLOCKS}\n"
    texts = {"handlers": f"first\n{steps}", "built": steps, "set-up": steps}
    expected = {f"{name}-{block}": text for name, text in texts.items() for block in range(BLOCKS)}
    assert {path.name: path.read_text() for path in files} == expected
