"""Every benchmark that the package lists still imports, and describes itself."""

import re
import subprocess
import sys

import pytest

import benchmarks
from benchmarks.common import ROOT


@pytest.mark.parametrize("name", re.findall(r"^ *(\w+)  ", benchmarks.__doc__, re.M))
def test_a_benchmark_prints_its_help(name):
    done = subprocess.run([sys.executable, "-m", f"benchmarks.{name}", "-h"], cwd=ROOT, capture_output=True, text=True)
    assert done.returncode == 0 and done.stdout.startswith("usage:"), done.stderr
