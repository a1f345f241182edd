"""A job's own process works for a caller that has more files open than `select` can number."""

import subprocess
import sys

SCRIPT = """
import os, resource
from ebbtide.job.check import check
resource.setrlimit(resource.RLIMIT_NOFILE, (2048, resource.getrlimit(resource.RLIMIT_NOFILE)[1]))
held = [os.dup(0) for _ in range(1100)]
assert check("job.py:Job").ok
"""
JOB = """
import ebbtide
class Job(ebbtide.Job):
    blocks = 2
    def setup(self, block): return {}
    def step(self, block, state): return block.iteration == 3
"""


def test_check_works_with_over_1024_files_open(tmp_path):
    (tmp_path / "job.py").write_text(JOB)
    subprocess.run([sys.executable, "-c", SCRIPT], cwd=tmp_path, stdin=subprocess.DEVNULL, check=True, timeout=100)
