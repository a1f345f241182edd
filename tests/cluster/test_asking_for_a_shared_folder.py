"""`configure` asks for the shared folder of a cluster on several hosts."""

import os
import pty
import subprocess
import sys

import pytest

from ebbtide.cluster.config import load_config
from ebbtide.cluster.deployment import read_deployment
from tests.conftest import run_command

CLOUD = 'directory = "cluster"\nfirst_port = 21000\n[controllers]\nhosts = ["ops-a"]\n'
CLOUD += '[cloud]\nkind = "hosts"\nhost = "ops-a"\n'


def configure_on_a_terminal(folder, typed):
    ours, theirs = pty.openpty()
    os.write(ours, typed.encode())
    command = [sys.executable, "-m", "ebbtide", "configure", "cluster.toml"]
    status = subprocess.run(command, cwd=folder, stdin=theirs, stdout=theirs, stderr=theirs, timeout=120).returncode
    shown = os.read(ours, 1 << 16).decode()
    os.close(ours), os.close(theirs)
    assert status == 0, shown
    return shown


@pytest.mark.parametrize("answer", ['/mnt/our "données"', ""])
def test_the_answer_is_kept_in_the_cluster_file_and_not_asked_for_again(tmp_path, answer):
    (file := tmp_path / "cluster.toml").write_text(CLOUD + '[stores]  # ours\r\ncheckpoints = "/mnt/saves"')
    shown = configure_on_a_terminal(tmp_path, f"cluster.toml\n{answer}\n")
    assert "which is a file" in shown and "has no shared folder" not in shown
    assert load_config(file).stores.shared == read_deployment(tmp_path / "cluster").config.stores.shared == answer
    assert "# ours" in file.read_text() and load_config(file).stores.checkpoints == "/mnt/saves"
    assert "Shared folder" not in configure_on_a_terminal(tmp_path, "")


def test_a_script_is_told_and_goes_on(tmp_path):
    (file := tmp_path / "cluster.toml").write_text(text := CLOUD + '[stores]\ncheckpoints = "/mnt/saves"\n')
    assert "has no shared folder" in run_command("configure", file, cwd=tmp_path).stderr
    assert file.read_text() == text
