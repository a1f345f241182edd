"""What a rank changes in Python's importer does not keep `pickle` from finding a function."""

import subprocess
import sys


def test_listdir_can_be_given_to_a_pool():
    code = "from ebbtide.rank import intentions; intentions.declare_intentions(); pickle.dumps(os.listdir)"
    assert subprocess.run([sys.executable, "-c", f"import os, pickle; {code}"]).returncode == 0
