"""A job's read-only folders go with the rest of what it has written."""

import os
import subprocess
import sys

import pytest

# Root ignores a folder's mode, unless it gives these rights up.
AS_A_USER = ["setpriv", "--bounding-set=-dac_override,-dac_read_search"] if os.geteuid() == 0 else []
REMOVALS = {
    "agent": "from ebbtide.agent.children import remove_in_background, threading\n"
    "remove_in_background('work'); [thread.join() for thread in threading.enumerate() if thread.daemon]",
    "erase": "from ebbtide.cluster.deployment import Path, _remove; _remove(Path('work'))",
    "supervisor": "from ebbtide.job.process.supervisor import fork_supervised, socket\n"
    "ends = socket.socketpair(); fork_supervised(ends[0], 'work')",
}


@pytest.mark.parametrize("remover", REMOVALS)
def test_read_only_folders_are_removed_and_one_behind_a_link_is_untouched(tmp_path, remover):
    inner, outside = tmp_path / "work/tables/inner", tmp_path / "outside"
    inner.mkdir(parents=True)
    outside.mkdir(0o500)
    (inner / "link").symlink_to(outside)
    inner.chmod(0)
    inner.parent.chmod(0o555)
    subprocess.run([*AS_A_USER, sys.executable, "-c", REMOVALS[remover]], cwd=tmp_path, check=True)
    assert not (tmp_path / "work").exists()
    assert outside.stat().st_mode & 0o777 == 0o500
