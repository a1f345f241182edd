"""A file keeps its identity and its place in a listing when its rank moves, and no other file gets that identity."""

import subprocess
import tempfile
from pathlib import Path

import pytest

from tests.snapshot.hosts import HOSTS
from tests.snapshot.rig import Run


async def moved_between_file_systems(*argv):
    """Each restore is on a fresh tmpfs, which gives out the same inode numbers as the one before."""
    disk = Path(tempfile.mkdtemp())

    class OnFreshDisks(Run):
        def _new_setup(self):
            subprocess.run(f"umount -ql {disk}; mount -t tmpfs none {disk} && mkdir {disk}/job", shell=True, check=True)
            return super()._new_setup()

    async with OnFreshDisks(*argv, home=f"{disk}/home", job_folder=f"{disk}/job") as run:
        await run.until_printed(b"holding\n")
        await run.move()
        (run.folder / "gate-first").touch()
        await run.until_printed()
        with open(disk / "kept", "w"):  # so the next one is another device
            await run.move()
        return (await run.finish()).split()[-1]


@pytest.fixture(params=["root", "root_in_docker"])
def mounting_host(request):
    return HOSTS[request.param]._replace(wrapper=("unshare", "--map-root-user", "--mount"))


def test_files_that_were_looked_at_keep_their_identities_and_their_order(mounting_host, holdings):
    assert mounting_host.run(moved_between_file_systems, *holdings, "looked_at") == "right"


@pytest.mark.parametrize("place", ["JOB", "TMPDIR"])
def test_the_loader_takes_no_library_for_another_and_loads_none_twice(mounting_host, holdings, place, tmp_path):
    source = b"int count(void) { static int calls; return ++calls; }"
    subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-", "-o", tmp_path / "a.so"], input=source, check=True)
    assert mounting_host.run(moved_between_file_systems, *holdings, "libraries", place, tmp_path / "a.so") == "right"
