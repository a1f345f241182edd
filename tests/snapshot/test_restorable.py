"""A save that is confirmed can be restored, also once its machine has gone."""

import os
import resource
import tempfile
from pathlib import Path

import pytest

from ebbtide.base.folders import remove_tree
from ebbtide.snapshot.errors import Unsavable
from ebbtide.snapshot.table import Refusal
from tests.snapshot.hosts import HOSTS
from tests.snapshot.rig import Run


class OnMachines(Run):
    """Each restore is on a new machine, and the one before is gone. The first one's folder is `$MACHINE`."""

    def _new_setup(self):
        remove_tree(machines := self.folder / "machines")
        (machines / "another").mkdir(parents=True)
        (outside := self.folder / "outside").mkdir(exist_ok=True)
        self.settings |= dict.fromkeys(["machine_folder", "own_machine"], machine := tempfile.mkdtemp(dir=machines))
        self.env |= {"MACHINE": machine, "OUTSIDE": str(outside)}
        return super()._new_setup()

    async def copy(self):
        image = await super().copy()
        self.store = {file.sha256: Path(file.path).read_bytes() for file in image.files}
        return image

    async def restore(self, image, files, output):
        def fetch(file):
            (copy := Path(self.setup.machine_folder, file.sha256)).write_bytes(self.store[file.sha256])
            return str(copy)

        await super().restore(image, files, output, fetch)


async def moved_twice(*argv):
    async with OnMachines(*argv) as run:
        if "every_fate" in argv:
            await run.until_printed(b"holding\n")
            await run.checkpoint()
            (run.folder / "gate-first").touch()
        await run.until_printed()
        await run.move()
        await run.move()
        return (await run.finish()).split()[-1]


@pytest.mark.parametrize("place", ["JOB", "TMPDIR", "MACHINE", "OUTSIDE"])
def test_whatever_becomes_of_a_file_that_is_held_the_rank_is_restored(host, holdings, place):
    assert host.run(moved_twice, *holdings, "every_fate", place) == "right"


async def near_the_limit(holdings):
    resource.setrlimit(resource.RLIMIT_NOFILE, (129, 129))
    found = [await moved_twice(*holdings, "descriptors", kind, 2) for kind in ("named", "removed", "pipes", "sockets")]
    async with Run(*holdings, "descriptors", "named", 0) as run:
        await run.until_printed()
        with pytest.raises(Unsavable, match="takes 131 descriptors, and this host allows only 129"):
            await run.save()
        return [*found, await run.finish()]


def test_a_restore_takes_two_descriptors_more_than_a_process_holds_and_a_capture_counts_them(holdings):
    assert HOSTS["user"].run(near_the_limit, holdings) == ["right"] * 5


async def test_arrays_that_together_exceed_the_hosts_memory_are_restored(holdings):
    assert await moved_twice(*holdings, "roomy_arrays") == "right"


async def test_a_rank_whose_directory_goes_with_the_machine_is_refused():
    async with OnMachines("/bin/sh", "-c", "cd $MACHINE; echo ready; exec sleep 600") as run:
        await run.until_printed()
        with pytest.raises(Unsavable, match="which only one machine has") as refusal:
            await run.save()
        assert refusal.value.cause is Refusal.UNRESTORABLE


async def visible_machines():
    script = "for each in $MACHINE $MACHINE/../another; do test -d $each; echo $?; done"
    async with OnMachines("/bin/sh", "-c", script) as run:
        assert os.path.isdir(f"{run.setup.own_machine}/../another")
        return (await run.finish()).split()


def test_a_rank_cannot_see_the_disks_of_the_other_machines_on_its_host(host):
    assert host.run(visible_machines) == ["0", "1"]
