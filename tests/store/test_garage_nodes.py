"""Faults in real Garage nodes."""

import asyncio
import os
import shutil
import signal
import sqlite3
import time
import tomllib
from concurrent.futures import ThreadPoolExecutor

import msgspec
import pytest

from ebbtide.store.backends import open_blobs
from ebbtide.store.blobs import Blobs, BlobsError, DeniedError, MissingBlobError, S3Spec, StoreFullError
from ebbtide.store.servers.garage import disk_state, layout
from ebbtide.store.servers.garage.admin import ADMIN_SOCKET, LAYOUT, Admin
from ebbtide.store.servers.ready import member_status
from ebbtide.transport.authority import Authority
from tests.small_disk import SmallDisk, may_mount
from tests.store.rig import Rig, eventually, running

OBJECTS = {"job/inline": b"small", "job/blocks": os.urandom(9 << 20)}

TRUST_EVERY_ABSENCE = """
from ebbtide.store.servers.garage import evidence
evidence.why_absence_is_unproven = lambda before, after: None
"""


def through(rig: Rig, *numbers: int, **changes: object) -> Blobs:
    spec = rig.stores.blobs
    return open_blobs(msgspec.structs.replace(spec, endpoints=[spec.endpoints[n] for n in numbers], **changes))


def forget_a_write(rig: Rig, how: str) -> None:
    """Nodes 0 and 1 confirm objects that 2 misses. Then 0 goes down, and 1 returns without them."""
    rig.copy_disk(1)
    rig.kill(2)
    for key, data in OBJECTS.items():
        through(rig, 0).put(key, [data])
    rig.kill(0, 1)
    rig.spoil_disk(1, how)


def answer(blobs: Blobs, key: str) -> str:
    try:
        blobs.get(key)
    except MissingBlobError:
        return "missing"
    except BlobsError as error:
        return str(error)
    return "found"


@pytest.mark.parametrize("how", ["empty", "old"])
def test_without_the_rule_a_saved_object_looks_missing(tmp_path, how):
    with running(tmp_path, "garage") as rig:
        forget_a_write(rig, how)
        rig.start(1, 2, without=TRUST_EVERY_ABSENCE)
        blobs = through(rig, 2)
        eventually(lambda: answer(blobs, "job/inline") == "missing", "the object looks missing")


@pytest.mark.parametrize("how", ["empty", "old"])
def test_a_forgetful_node_hides_nothing_and_is_repaired(tmp_path, how):
    with running(tmp_path, "garage") as rig:
        forget_a_write(rig, how)
        rig.start(1, 2)
        blobs = through(rig, 1, 2)
        eventually(lambda: answer(blobs, "job/probe") != "missing" and writes(blobs), "the two nodes form a quorum")
        for key in OBJECTS:
            assert "503" in answer(blobs, key)
        with pytest.raises(BlobsError, match="not been shown to be up to date"):
            blobs.keys("job/")
        rig.start(0)
        rig.ready()
        rig.kill(0)  # so only the two that lacked the objects can answer
        assert {key: bytes(blobs.get(key)) for key in OBJECTS} == OBJECTS
        eventually(lambda: answer(blobs, "job/never") == "missing", "Garage has noticed that node 0 is gone")
        assert set(blobs.keys("job/")) == set(OBJECTS)


def test_listings_and_absences_are_right_while_a_node_with_an_old_disk_catches_up(garage):
    never_catches_up = """
from ebbtide.store.servers.launcher import Launcher
ask = Launcher.ask
Launcher.ask = lambda self, peer, what, *rest, **query: ask(self, peer, what.replace("push", "none"), *rest, **query)
"""
    blobs = through(garage, 0)
    blobs.put("late/deleted", [b"x"])
    garage.kill(2)
    try:
        blobs.delete(["late/deleted"])
        stored = {"late/empty": 0, "late/inline": 5, "late/blocks": 1 << 20}
        for key, size in stored.items():
            blobs.put(key, [bytes(size)])
        garage.start(2, without=never_catches_up)
        garage.says(2, "to push its tables")
        eventually(lambda: writes(through(garage, 2)), "the node is connected")
        for number in 2, 1, 0:
            assert through(garage, number).sizes("late/") == stored
            assert through(garage, number).keys("late/none/") == []
            assert answer(through(garage, number), "late/deleted") == "missing"
            assert answer(through(garage, number), "late/in") == "missing"
        with pytest.raises(DeniedError, match="answers AccessDenied"):
            through(garage, 0, secret_key="0" * 64).keys("late/")
    finally:
        garage.kill(*garage.processes.keys() & {2})
        garage.start(2)
        garage.ready()


def writes(blobs: Blobs) -> bool:
    try:
        blobs.put(f"other/{time.monotonic_ns()}", [b"x"])
    except BlobsError:
        return False
    return True


def test_a_settled_store_answers_listings_and_absences_without_costly_admin_calls(tmp_path):
    calls = tmp_path / "calls"
    note_calls_of_requests = f"""
import contextvars
from ebbtide.store.servers.garage.admin import Admin
from ebbtide.store.servers.garage.front import S3Proxy
in_request, call, handle = contextvars.ContextVar("in_request", default=False), Admin.call, S3Proxy._handle
async def noting_handle(self, request):
    in_request.set(True)
    return await handle(self, request)
def noting_call(self, name, *rest, **query):
    if in_request.get():
        open({str(calls)!r}, "w").close()
    return call(self, name, *rest, **query)
S3Proxy._handle, Admin.call = noting_handle, noting_call
"""
    with running(tmp_path, "garage", without=note_calls_of_requests) as rig:
        blobs = through(rig, 0)

        def needs_no_call():
            calls.unlink(missing_ok=True)
            assert blobs.keys("job/") == [] and answer(blobs, "job/absent") == "missing"
            return not calls.exists()

        eventually(needs_no_call, "requests need no admin call")


def test_every_disk_is_emptied_in_turn(tmp_path):
    with running(tmp_path, "garage", hosts=("localhost", "127.0.0.2", "127.0.0.3")) as rig:
        blobs = through(rig, 0, 1, 2)
        for key, data in OBJECTS.items():
            blobs.put(key, [data])
        for number in range(3):
            rig.kill(number)
            rig.empty_disk(number)
            rig.start(number)
            rig.ready()
        assert {key: bytes(blobs.get(key)) for key in blobs.keys("job/")} == OBJECTS


def test_a_write_is_confirmed_only_once_the_metadata_is_synced(tmp_path):
    noting = """
from ebbtide.store import disk
sync = disk.sync
def noting(path):
    sync(path)
    if path.name.endswith("-wal"):
        path.with_name("synced").write_bytes(path.read_bytes())
disk.sync = noting
"""
    with running(tmp_path, "garage", without=noting) as rig:
        for key, data in OBJECTS.items():
            through(rig, 0).put(key, [data])
            notes = [member.data / "meta/synced" for member in rig.members]
            assert sum(note.exists() and key.encode() in note.read_bytes() for note in notes) >= 2
        for note in notes:
            note.unlink(missing_ok=True)
        through(rig, 0).delete(list(OBJECTS))
        assert sum(note.exists() for note in notes) >= 2, "a deletion is synced too"


@pytest.mark.parametrize("fault", [signal.SIGSTOP, signal.SIGKILL])
def test_the_store_works_without_one_node(garage, fault):
    blobs = through(garage, 0, 1, 2)
    garage.signal(1, fault)
    try:
        for turn in range(3):
            through(garage, 0, 1, 2).put(f"{fault.name}/{turn}", [OBJECTS["job/blocks"]])
        eventually(lambda: answer(blobs, f"{fault.name}/0") == "found", "the object is read")
        eventually(lambda: answer(blobs, f"{fault.name}/9") == "missing", "an absence is confirmed")
        assert len(blobs.keys(f"{fault.name}/")) == 3
    finally:
        garage.kill(1)
        garage.start(1)
        garage.ready()


def connected_nodes(rig: Rig, number: int) -> int:
    async def ask():
        client = Admin(f"/proc/{rig.server_pid(number)}/cwd/{ADMIN_SOCKET}", settings["admin"]["admin_token"])
        async with client.session:
            return sum(node.is_up for node in (await client.cluster()).nodes)

    settings = tomllib.loads(rig.members[number].settings.with_name("garage.toml").read_text())
    return asyncio.run(ask())


def test_a_silent_node_is_dropped_and_connected_again(garage):
    """Garage's own five pings, 15 s apart, take longer than `eventually` waits."""
    garage.signal(1, signal.SIGSTOP)
    try:
        with ThreadPoolExecutor() as threads:  # leaves each with a request that is not answered
            threads.map(writes, [through(garage, 0), through(garage, 2)])
        eventually(lambda: connected_nodes(garage, 0) == connected_nodes(garage, 2) == 2, "no request asks node 1")
        assert writes(through(garage, 0))
    finally:
        garage.signal(1, signal.SIGCONT)
    eventually(lambda: all(connected_nodes(garage, number) == 3 for number in range(3)), "node 1 is back")


def test_a_node_that_forgot_is_not_trusted_for_what_its_earlier_process_reported(tmp_path):
    """Node 2 runs throughout, and knew 1 as up to date. Then 1 returns empty, and only its launcher falls silent."""
    with running(tmp_path, "garage") as rig:
        rig.kill(0, 1)
        rig.empty_disk(1)
        rig.start(1)
        blobs = through(rig, 2)
        eventually(lambda: writes(blobs), "the two nodes form a quorum")
        os.kill(rig.processes[1].pid, signal.SIGSTOP)
        assert "503" in answer(blobs, "job/never")
        with pytest.raises(BlobsError, match="garage-1 has not been shown to be up to date"):
            blobs.keys("job/")


def test_a_damaged_database_is_set_aside_and_rebuilt(garage):
    through(garage, 0).put("job/before-damage", [b"kept"])
    garage.kill(2)
    for file in garage.members[2].data.glob("meta/db.sqlite*"):
        file.write_bytes(b"rubbish" * 9000)
    garage.start(2)
    garage.ready()
    assert bytes(through(garage, 2).get("job/before-damage")) == b"kept"


def test_a_layout_file_that_garage_has_left_mixed_is_written_again(garage):
    path = garage.members[0].data / LAYOUT
    path.write_bytes(path.read_bytes() + b"the end of a longer save")
    eventually(lambda: layout.parse(path.read_bytes()), "the file can be read")


def test_a_node_that_has_lost_only_its_blocks_is_filled_again(tmp_path):
    with running(tmp_path, "garage") as rig:
        for key, data in OBJECTS.items():
            through(rig, 0).put(key, [data])
        for number in range(3):
            rig.kill(0, 1, 2)
            shutil.rmtree(rig.members[number].data / "blocks")
            rig.start(0, 1, 2)
            rig.ready()
        assert {key: bytes(through(rig, 0).get(key)) for key in OBJECTS} == OBJECTS

        rig.kill(0, 1, 2)
        for member in rig.members[:2]:
            shutil.rmtree(member.data / "blocks")
        rig.start(0, 1, 2)
        eventually(lambda: "garage-0 and garage-1 are empty" in rig.detail(0) + rig.detail(1), "one of them waits")


def test_a_database_with_one_damaged_page_is_set_aside_and_rebuilt(garage):
    through(garage, 0).put("page/before-damage", [b"kept"])
    garage.kill(1)
    database = sqlite3.connect(path := garage.members[1].data / "meta/db.sqlite")
    (page,) = database.execute("SELECT rootpage FROM sqlite_master WHERE name = 'tree_object_COLON_table'").fetchone()
    database.execute("PRAGMA wal_checkpoint(TRUNCATE)")
    database.close()
    with path.open("r+b") as file:
        file.seek((page - 1) * 4096)
        file.write(bytes(4096))
    garage.start(1)
    garage.ready()
    assert through(garage, 1).keys("page/") == ["page/before-damage"]
    assert not disk_state.is_malformed(garage.members[1].data)


def test_volumes_that_are_mounted_late_are_waited_for_and_a_loss_can_be_accepted(tmp_path):
    with running(tmp_path, "garage") as rig:
        through(rig, 0).put("job/kept", [b"kept"])
        rig.kill(0, 1, 2)
        for member in rig.members:
            member.data.rename(member.data.with_name("old"))
        rig.start(0)
        rig.says(0, "waiting for another node")
        rig.start(1, 2)
        for number in range(3):
            rig.says(number, "garage-0 and garage-1 and garage-2 are empty")
        rig.kill(0, 1, 2)
        for number in range(3):
            rig.spoil_disk(number, "old")
        rig.start(0, 1, 2)
        rig.ready()

        rig.kill(0, 1, 2)
        rig.empty_disk(0)
        rig.empty_disk(1)
        rig.start(0, 1, 2)
        eventually(lambda: "garage-0 and garage-1 are empty" in rig.detail(0) + rig.detail(1), "one of them waits")
        rig.kill(2)
        rig.start(2, flags=("--accept-loss",))
        rig.ready()
        assert bytes(through(rig, 0).get("job/kept")) == b"kept"

        rig.kill(0, 1)  # that loss was accepted, and the next is not
        rig.empty_disk(0)
        rig.empty_disk(1)
        rig.start(0, 1)
        eventually(lambda: "garage-0 and garage-1 are empty" in rig.detail(0) + rig.detail(1), "one of them waits")


def test_a_disk_from_before_the_oldest_tombstone_brings_nothing_back(garage):
    served = garage.members[1].data / "meta/served"
    eventually(lambda: all((member.data / "meta/served").exists() for member in garage.members), "all note the time")
    garage.kill(1)
    served.write_text(str(time.time() - 25 * 3600))
    garage.start(1)
    garage.ready()
    assert float(served.parent.with_suffix(".discarded").joinpath("served").read_text()) < time.time() - 24 * 3600


def test_a_write_is_refused_if_one_of_the_two_nodes_that_synced_it_lacks_it(tmp_path):
    """As when the write reached nodes 0 and 2, and node 2 died before it could sync."""
    missed = """
from ebbtide.store.servers.garage import disk_state
has_object = disk_state.has_object
missed = "garage-1", "job/missed"
disk_state.has_object = lambda data, key: has_object(data, key) and (data.parent.name, key) != missed
"""
    with running(tmp_path, "garage", without=missed) as rig:
        rig.kill(2)
        blobs = through(rig, 0)
        eventually(lambda: writes(blobs), "the two nodes form a quorum")
        with pytest.raises(BlobsError, match="only one node has the write"):
            blobs.put("job/missed", [b"x"])
        assert disk_state.has_object(rig.members[0].data, "job/missed")
        assert not disk_state.has_object(rig.members[0].data, "job/never")


def test_wrong_credentials_and_strange_servers_are_errors_not_absences(garage):
    for changes in ({"secret_key": "0" * 64}, {"ca_pem": Authority.create().ca_pem}):
        with pytest.raises(BlobsError):
            through(garage, 0, **changes).get("job/any")


def test_plain_http_may_not_leave_the_host():
    with pytest.raises(ValueError, match="https://"):
        open_blobs(S3Spec(["http://store.invalid:3900"], "bucket", "key", "secret"))


def test_a_nearly_full_disk_refuses_new_objects_and_still_serves_and_deletes(tmp_path):
    filling = f"""
import os, shutil
usage = shutil.disk_usage
shutil.disk_usage = lambda path: usage(path)._replace(free=1 << 20 if os.path.exists("{tmp_path}/full") else 1 << 40)
"""
    with running(tmp_path, "garage", without=filling) as rig:
        blobs = through(rig, 0)
        blobs.put("a/old", [b"x"])
        (tmp_path / "full").touch()
        with pytest.raises(BlobsError, match="store is full"):
            blobs.put("a/new", [b"y"])
        assert bytes(blobs.get("a/old")) == b"x"
        blobs.delete(["a/old"])
        (tmp_path / "full").unlink()
        blobs.put("a/new", [b"y"])
        assert blobs.keys("a/") == ["a/new"]


@may_mount
def test_the_disk_that_is_guarded_and_measured_is_the_one_that_holds_the_data(tmp_path):
    rig = Rig(tmp_path, "garage")
    disk = SmallDisk(rig.members[0].data, 1024 + 20)  # the settings stay on a disk with plenty of room
    rig.start(0, 1, 2)
    try:
        rig.ready()
        assert 0 < through(rig, 1).space().free_bytes <= (20 << 20) // 3, "three nodes on one host keep three copies"
        assert through(rig, 1).space().keeps_deleted_s > 600
        with pytest.raises(DeniedError, match="answers AccessDenied"):
            through(rig, 1, secret_key="0" * 64).space()
        (disk.folder / "filler").write_bytes(bytes(20 << 20))
        with pytest.raises(StoreFullError):
            through(rig, 0).put("a/new", [b"y"])
        assert through(rig, 1).space().free_bytes == 0
        assert "the disk is full" in member_status(rig.stores, rig.members[0]).warning
        disk.clear()
        through(rig, 0).put("a/new", [b"yz"])
        assert through(rig, 0).sizes("a/") == {"a/new": 2}
    finally:
        rig.kill(*rig.processes)
