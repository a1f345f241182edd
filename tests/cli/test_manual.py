"""The commands and code in the manual run as written."""

import re
import shlex
import subprocess
import sys
from pathlib import Path

from ebbtide.cluster import attach
from ebbtide.control.settings import Tuning
from tests.conftest import run_command

ROOT = Path(__file__).parents[2]


def examples(language):
    return re.findall(rf"```{language}\n(.*?)```", (ROOT / "docs" / "commands.md").read_text(), re.S)


def test_the_first_session_and_the_python_client(tmp_path):
    first, *rest, last = (shlex.split(line)[1:] for line in examples("sh")[0].splitlines())
    run_command(*first, cwd=tmp_path)
    with attach(tmp_path / ".ebbtide"):
        for words in rest:
            run_command(*words, cwd=tmp_path)
        done = subprocess.run(
            [sys.executable, "-c", *examples("python")], cwd=tmp_path, capture_output=True, check=True
        )
        assert b"'peak'" in done.stdout
        run_command(*last, cwd=tmp_path)
    assert "peak" in (tmp_path / "plate.json").read_text()


def test_the_comparison_of_policies(tmp_path):
    (tmp_path / "workloads").symlink_to(ROOT / "workloads")
    run_command(*shlex.split(examples("sh")[1])[1:], cwd=tmp_path)
    assert (tmp_path / "desk.html").exists()


def test_every_timeout_is_listed():
    manual = (ROOT / "docs" / "configuration.md").read_text()
    assert [key for key in Tuning.__struct_fields__ if f"`{key}`" not in manual] == []
