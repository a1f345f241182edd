"""The guides' commands and the compiled example, on real workers."""

import re
import shutil
import subprocess
import sys

import pytest

from tests.conftest import run_command
from tests.job.rig import build_native
from tests.job.test_docs import FILES, TEXT


@pytest.mark.parametrize("command", re.findall(r"^ebbtide (\w+ \S+\.py:[^#\n]*)", TEXT, re.MULTILINE), ids=str.strip)
def test_the_guides_commands_succeed(shared_cluster, tmp_path, monkeypatch, command):
    name = command.split()[1].partition(":")[0]
    (tmp_path / name).write_text(FILES[name])
    monkeypatch.setenv("EBBTIDE_CLUSTER", str(shared_cluster.directory))
    assert run_command(*command.split(), cwd=tmp_path).stdout


@pytest.mark.skipif(not shutil.which("cc"), reason="building the library needs a C compiler")
def test_the_c_kernel_gives_the_same_bits_on_workers(shared_cluster, tmp_path):
    target, params = build_native(tmp_path), {"size": 32, "blocks": 12}
    with shared_cluster.client() as client:
        job = client.wait(client.submit(target, params, workers=5).id, timeout_s=50)
        assert job.state == "completed", job.error
        code = f"import ebbtide, native; print(ebbtide.run(native.Poisson, **{params}).digest, end='')"
        assert client.answer(job.id).digest == subprocess.check_output(
            [sys.executable, "-c", code], cwd=tmp_path, text=True
        )
