"""The known issues of `ebbtide.run`."""

import secrets
import subprocess
import sys

import pytest

from tests.launcher.rig import python_spec, run

MAILBOX = """
import pathlib, ebbtide
class Mailbox(ebbtide.Job):
    blocks = 2
    def setup(self, block): return {}
    def step(self, block, state): return True
    def result(self, block, state):
        for turn in range(2):
            if turn == block.index: pathlib.Path("NAME").write_text(str(turn))
            block.Barrier()
        return pathlib.Path("NAME").read_text()
if __name__ == "__main__":
    print(ebbtide.run(Mailbox).result, end="")
    pathlib.Path("NAME").unlink()
"""


@pytest.mark.xfail(reason="only traced ranks have a /dev/shm each", raises=AssertionError, strict=True)
def test_run_and_a_cluster_agree_on_a_name_that_each_block_makes_in_shared_memory(tmp_path):
    (script := tmp_path / "mail.py").write_text(MAILBOX.replace("NAME", f"/dev/shm/{secrets.token_hex(8)}"))
    on_one_host = subprocess.check_output([sys.executable, script], text=True)
    assert run(python_spec("mail.py:Mailbox", 2), tmp_path)[0].result == on_one_host
