"""A Garage of more than three nodes, none of which holds everything."""

from ebbtide.store.servers.garage import disk_state
from tests.store.rig import Rig, eventually, running
from tests.store.test_garage_nodes import answer, through, writes

FIVE = ("127.0.0.1",) * 5


def holders_of_row(rig: Rig, key: str) -> list[int]:
    return [number for number, member in enumerate(rig.members) if disk_state.has_object(member.data, key)]


def test_nodes_that_do_not_hold_the_rows_cannot_vouch_for_an_absence(tmp_path):
    """Two holders confirm an object. One goes down and one forgets it, while the two other nodes stay current."""
    with running(tmp_path, "garage", hosts=FIVE) as rig:
        through(rig, 0).put("job/first", [b"x"])
        eventually(lambda: len(holders_of_row(rig, "job/first")) == 3, "all holders have the row")
        keeps, forgets, misses = holders_of_row(rig, "job/first")
        rig.copy_disk(forgets)
        rig.kill(misses)
        through(rig, keeps).put("job/second", [b"x"])
        rig.kill(keeps, forgets)
        rig.spoil_disk(forgets, "old")
        rig.start(forgets, misses)
        for number in list(rig.processes):
            blobs = through(rig, number)
            eventually(lambda blobs=blobs: writes(blobs), "the two holders form a quorum")
            assert "503" in answer(blobs, "job/second")
        rig.start(keeps)
        rig.ready()
        rig.kill(keeps)
        assert answer(through(rig, forgets), "job/second") == "found"


def test_room_grows_with_the_hosts_and_two_full_disks_stop_writes_through_any_node(tmp_path):
    disks_of_101_gib = """
import shutil
usage = shutil.disk_usage
def disk_usage(path):
    is_full = any((folder / "full").exists() for folder in path.parents)
    return usage(path)._replace(total=101 << 30, free=0 if is_full else 101 << 30)
shutil.disk_usage = disk_usage
"""
    hosts = tuple(f"127.0.0.{number}" for number in range(1, 5))
    with running(tmp_path, "garage", without=disks_of_101_gib, hosts=hosts) as rig:
        blobs = through(rig, 3)
        assert blobs.space().free_bytes == blobs.space().total_bytes == 4 * (100 << 30) // 3
        (rig.members[0].data / "full").touch()
        assert blobs.space().free_bytes == 0 and writes(blobs)
        (rig.members[1].data / "full").touch()
        eventually(lambda: not writes(blobs), "the node with room refuses too")
        (rig.members[1].data / "full").unlink()
        assert writes(blobs)
