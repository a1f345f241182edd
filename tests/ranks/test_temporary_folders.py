"""Hard links in a block's temporary folder move as they are, and no such folder is left behind."""

import os
import subprocess
import sys

import pytest

from tests.ranks import moves


@pytest.mark.parametrize(
    "change",
    [
        "os.remove(self.at('c')); open(self.at('c'), 'w').close()",
        "os.link(self.at('b'), self.at('a'))",
    ],
)
def test_a_hook_may_part_and_add_links_to_a_file_that_the_build_holds_open(tmp_path, change):
    body = f"""
        def at(self, name): return os.path.join(tempfile.gettempdir(), name)
        def build(self):
            self.log = open(self.at("b"), "w")
            os.link(self.at("b"), self.at("c"))
        def start(self, block): {change}
        def see(self, block):
            print(block.iteration, file=self.log, flush=True)
            return [open(self.at(name)).read() for name in sorted(os.listdir(self.at("")))]
    """
    moves.write_probe(tmp_path, body)
    assert moves.moved(tmp_path) == moves.plainly(tmp_path)


def test_a_run_leaves_no_folder_if_the_job_removes_its_files_only_at_the_exit(tmp_path):
    (temporary := tmp_path / "temporary").mkdir()
    body = """
        def start(self, block): atexit.register(id, tempfile.TemporaryDirectory())
        def see(self, block): pass
    """
    moves.write_probe(tmp_path, body, "import atexit")
    command = [sys.executable, "-c", "import ebbtide, probe; ebbtide.run(probe.Probe())"]
    subprocess.run(command, cwd=tmp_path, env=os.environ | {"TMPDIR": str(temporary)}, check=True)
    assert not [*temporary.iterdir()]


def test_each_block_has_its_own_folder_where_tmpdir_is_not_set(tmp_path, monkeypatch):
    monkeypatch.delenv("TMPDIR")
    moves.write_probe(tmp_path, "def see(self, block): print(tempfile.gettempdir())")
    command = [sys.executable, "-c", "import ebbtide, probe; ebbtide.run(probe.Probe())"]
    folders = set(subprocess.check_output(command, cwd=tmp_path, text=True).split())
    assert len(folders) == moves.BLOCKS and not any(map(os.path.exists, folders))
