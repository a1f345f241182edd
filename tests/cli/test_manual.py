"""The commands and code in the manual run as written."""

import re
import shlex
import subprocess
import sys

from ebbtide.cluster import attach
from tests.conftest import run_command
from tests.docs.pages import ROOT, listings, text


def test_the_first_session_and_the_python_client(tmp_path):
    first, *rest, last = (shlex.split(line)[1:] for line in listings("docs/commands.md", "sh")[0].splitlines())
    run_command(*first, cwd=tmp_path)
    with attach(tmp_path / ".ebbtide"):
        for words in rest:
            run_command(*words, cwd=tmp_path)
        done = subprocess.run(
            [sys.executable, "-c", *listings("docs/api.md", "python")], cwd=tmp_path, capture_output=True, check=True
        )
        assert b"'peak'" in done.stdout
        run_command(*last, cwd=tmp_path)
    assert "peak" in (tmp_path / "plate.json").read_text()


def test_the_comparison_of_policies(tmp_path):
    (tmp_path / "workloads").symlink_to(ROOT / "workloads")
    (line,) = re.findall(r"`ebbtide (simulate [^`]*--page [^`]*)`", text("docs/simulating.md"))
    run_command(*shlex.split(line), cwd=tmp_path)
    assert (tmp_path / "desk.html").exists()
