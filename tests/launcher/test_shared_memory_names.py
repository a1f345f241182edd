"""A name in /dev/shm is common to the blocks of `ebbtide.run`, and is each block's own on a cluster."""

import secrets
import subprocess
import sys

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


def test_run_gives_the_answer_of_one_host_and_a_cluster_that_of_a_host_for_each_block(tmp_path):
    (script := tmp_path / "mail.py").write_text(MAILBOX.replace("NAME", f"/dev/shm/{secrets.token_hex(8)}"))
    assert subprocess.check_output([sys.executable, script], text=True) == "1"
    assert run(python_spec("mail.py:Mailbox", 2), tmp_path)[0].result == "0"
