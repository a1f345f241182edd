"""What a job has written to a file that it never closes is there when its run ends."""

import subprocess
import sys

JOB = """
import sys, ebbtide
class Job(ebbtide.Job):
    blocks = 2
    def setup(self, block):
        global LOG
        LOG, sys.stdout = open(f"{block.index}.log", "w"), open(f"out{block.index}.log", "w")
        return {}
    def step(self, block, state):
        print("step", file=LOG)
        print("step")
        return True
ebbtide.run(Job())
"""


def test_a_run_flushes_the_files_that_its_blocks_have_left_open(tmp_path):
    (tmp_path / "job.py").write_text(JOB)
    subprocess.run([sys.executable, "job.py"], cwd=tmp_path, check=True)
    assert [path.read_text() for path in tmp_path.glob("*.log")] == ["step\n"] * 4
