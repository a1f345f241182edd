"""A worker's ranks go to real keepers, over sockets, and come back."""

import hashlib
import os
import socket
import threading
import time
from collections import Counter
from dataclasses import replace
from functools import partial
from types import SimpleNamespace

import numpy as np
import pytest

from ebbtide.copies import client, serving
from ebbtide.copies.client import RemoteKeepers
from ebbtide.copies.keeper import Get, Put, ranges_of
from ebbtide.copies.room import LEAST_RESERVE_BYTES, ROOM_SHARE, KeeperError, Room
from ebbtide.copies.serving import MachineKeepers
from ebbtide.job.spec import CheckpointRef
from ebbtide.launcher.interface import RankCopy
from ebbtide.protocol.control import TaskOrder
from ebbtide.protocol.peer import KeepOrder, RescueCopy
from ebbtide.runtime.coordinator.copies import choose_keepers
from ebbtide.runtime.coordinator.unrecorded import Unrecorded
from ebbtide.runtime.worker import checkpoints
from ebbtide.runtime.worker.copies import give_to_keepers, read_kept
from ebbtide.snapshot import known_files
from ebbtide.snapshot.image import PAGE_BYTES, Image, MappedFile
from ebbtide.snapshot.pages import read_buffer
from ebbtide.store.checkpoint import CheckpointStore
from ebbtide.store.images import SavedRank
from ebbtide.store.redundancy import DamagedError
from ebbtide.transport.authority import Authority
from ebbtide.transport.network import Network
from ebbtide.transport.stream import Stream
from tests.conftest import eventually
from tests.sim.copies import damage
from tests.sim.tasks import MemoryBlobs

PAGES = 600
MADV_PAGEOUT = 21
HOSTS = {"own": "127.0.0.1", "partner": "127.0.0.2"}  # between two addresses, a stream is encrypted


class Pool:
    def __init__(self, memory_bytes):
        self.authority = Authority.create()
        identity = self.authority.issue("job-a")
        self.pids = {("own", "a", 1): os.getpid()}
        self.machines = {
            name: MachineKeepers(name, host, Network(), memory_bytes, partial(self._pid_of, name))
            for name, host in HOSTS.items()
        }
        for machine in self.machines.values():
            machine.follow(["a"], {"a": identity})
        self.addresses = {name: f"{HOSTS[name]}:{machine.ports['a']}" for name, machine in self.machines.items()}
        self.keepers = RemoteKeepers(identity, Network(), "own")
        self.pages = np.random.default_rng(0).integers(256, size=(PAGES, PAGE_BYTES), dtype=np.uint8)

    def _pid_of(self, machine, job, task):
        return self.pids.get((machine, job, task), 0)

    @property
    def rank(self):
        return RankCopy(0, SavedRank(Image(b"head", self.pages.reshape(-1).data, []), record=b"record"))

    def write(self, stamp, recorded=None, ranks=1):
        copies = [replace(self.rank, rank=rank) for rank in range(ranks)]
        return give_to_keepers(self.keepers, stamp, 1, copies, KeepOrder(self.addresses, recorded, False, False))

    def read(self, written, machine):
        return read_kept(self.keepers, {machine: self.addresses[machine]}, written.ranks[0])

    def close(self):
        for machine in self.machines.values():
            machine.follow([], {})


@pytest.fixture
def pool():
    """Each machine has room for two copies of the rank, and not for three."""
    pool = Pool(memory_bytes=2.5 * PAGES * PAGE_BYTES / ROOM_SHARE)
    yield pool
    pool.close()


def sizes_sent(monkeypatch):
    sizes, write = [], Stream.write
    monkeypatch.setattr(Stream, "write", lambda stream, views: sizes.extend(map(len, views)) or write(stream, views))
    return sizes


def test_only_new_pages_travel_wherever_the_old_ones_now_lie(pool, monkeypatch):
    pool.pids.clear()
    pool.write((1, 1))
    sizes = sizes_sent(monkeypatch)
    pool.pages = np.concatenate([pool.pages[::-1], np.zeros((50, PAGE_BYTES), np.uint8)])
    pool.pages[[0, 7, 8, 549], 5] += 1
    written = pool.write((1, 2), (1, 1))
    assert sum(size for size in sizes if size % PAGE_BYTES == 0) == len(HOSTS) * 5 * PAGE_BYTES
    assert all(pool.read(written, machine) == pool.rank for machine in HOSTS)


@pytest.mark.parametrize("readable", [PAGES, 400, 0])
def test_a_worker_sends_its_own_keeper_only_what_that_cannot_read(readable, pool, monkeypatch):
    def read_some(pid, address, numbers, *rest):
        return read_buffer(pid, address if numbers[-1] < readable else -(1 << 40), numbers, *rest)

    monkeypatch.setattr(serving, "read_buffer", read_some)
    monkeypatch.setattr(serving, "_PAGES_A_READ", 200)
    pool.pages = np.frombuffer(b"odd" + pool.pages.tobytes(), np.uint8, offset=3)
    sizes, written = sizes_sent(monkeypatch), pool.write((1, 1))
    assert sum(size for size in sizes if size % PAGE_BYTES == 0) == (2 * PAGES - readable) * PAGE_BYTES
    assert all(pool.read(written, machine) == pool.rank for machine in HOSTS)


def test_a_keeper_holds_nothing_that_it_read_after_the_worker_had_given_up(pool, monkeypatch):
    has_begun, may_read, keeper = threading.Event(), threading.Event(), pool.machines["own"]._by_job["a"][0]
    with monkeypatch.context() as patch:
        patch.setattr(
            serving, "read_buffer", lambda *given: has_begun.set() or (may_read.wait() and read_buffer(*given))
        )
        patch.setattr(client, "STALL_S", 1.0)
        assert "own" in pool.write((1, 1)).refusals and has_begun.wait(10)
    pool.pages += 1
    may_read.set()
    eventually(lambda: not keeper._arriving)
    with pytest.raises(KeeperError, match="does not have"):
        keeper.get(Get((1, 1), 0, PAGES))


def test_pages_that_ranks_have_in_common_take_room_once(pool):
    written = pool.write((1, 1), ranks=8)
    assert not written.refusals and pool.machines["partner"].room.used_bytes == PAGES * PAGE_BYTES


def test_a_workers_ranks_share_one_connection_to_each_keeper_until_it_is_old(pool, monkeypatch):
    dialled, dial = [], Network.dial_stream
    monkeypatch.setattr(Network, "dial_stream", lambda *given: dialled.append(given) or dial(*given))
    written = pool.write((1, 1), ranks=8)
    assert pool.read(written, "partner") == pool.rank and len(dialled) == len(HOSTS)
    monkeypatch.setattr(client, "time", SimpleNamespace(monotonic=lambda: time.monotonic() + client.STALL_S))
    assert not pool.write((1, 2), (1, 1), ranks=8).refusals and len(dialled) == 2 * len(HOSTS)


def test_every_copy_is_right_whatever_share_changes_and_two_are_kept(pool):
    copies = []
    for iteration, changing in enumerate([PAGES, PAGES, PAGES, 1, 1, 0, 300, PAGES], 1):
        pool.pages[:changing] += 1
        copies.append(pool.write((1, iteration), (1, iteration - 1)))
        assert all(pool.read(copies[-1], machine) == pool.rank for machine in HOSTS)
    assert pool.read(copies[-2], "partner") != pool.rank
    with pytest.raises(DamagedError, match="does not have"):
        pool.read(copies[-3], "partner")


def test_damage_does_not_pass_from_one_copy_to_the_next(pool):
    pool.write((1, 1))
    damage(pool.machines["partner"]._by_job["a"][0], ((1, 1), 0), "torn")
    assert pool.read(pool.write((1, 2), (1, 1)), "partner") == pool.rank


def test_a_worker_of_an_old_attempt_is_refused_and_drops_nothing(pool):
    current = pool.write((2, 5))
    assert pool.write((1, 9), (1, 8)).refusals.keys() == HOSTS.keys()
    assert pool.read(current, "partner") == pool.rank


@pytest.mark.parametrize("machine", HOSTS)
def test_another_job_cannot_read_a_copy(machine, pool):
    written = pool.write((1, 1))
    pool.keepers = RemoteKeepers(pool.authority.issue("job-b"), Network(), "own")
    with pytest.raises(DamagedError):
        pool.read(written, machine)


def test_room_is_bounded_and_is_free_once_the_job_has_gone(pool):
    first, room = pool.write((1, 1)), pool.machines["own"].room
    pool.pages = np.concatenate([pool.pages + 1, pool.pages + 2])
    assert "is full" in pool.write((1, 2), (1, 1)).refusals["own"]
    assert PAGES * PAGE_BYTES <= room.used_bytes <= room.most_bytes and pool.read(first, "own")
    pool.close()
    eventually(lambda: room.used_bytes == 0)


def test_a_silent_keeper_is_passed_over(pool, monkeypatch):
    with socket.create_server(("127.0.0.1", 0)) as silent, monkeypatch.context() as patch:
        sound, pool.addresses = pool.addresses, {"silent": f"127.0.0.1:{silent.getsockname()[1]}"}
        patch.setattr(client, "STALL_S", 0.2)
        assert pool.write((1, 1)).refusals == {"silent": "it did not answer for 0.2 s"}
    pool.machines["own"].room.most_bytes, pool.addresses = 0, sound
    assert pool.write((1, 2)).ranks[0].holders == ["partner"]


def test_a_holder_that_is_silent_for_a_while_is_asked_again_if_no_other_has_the_rank(pool, monkeypatch):
    written, get, silences = pool.write((1, 1)), pool.keepers.get, [client.SilentKeeperError("it did not answer")] * 2

    def get_late(*request):
        if silences:
            raise silences.pop()
        return get(*request)

    monkeypatch.setattr(pool.keepers, "get", get_late)
    assert pool.read(written, "partner") == pool.rank


def test_a_worker_that_wakes_in_the_middle_of_an_old_copy_spoils_no_newer_one(pool):
    keeper, hashes = pool.machines["own"]._by_job["a"][0], bytes(range(160))
    with pytest.raises(KeeperError, match="gone past"), keeper.receiving(Put((1, 1), 0, 1, None, hashes, b"")) as late:
        current = pool.write((2, 2))
        for gap in ranges_of(keeper.pages, late.slots):
            gap[:] = bytes(len(gap))
    assert pool.read(current, "own") == pool.rank


@pytest.mark.parametrize("count", [2, 3, 8, 32])
def test_each_machine_receives_as_much_as_it_sends_however_many_there_are(count):
    machines = {task: f"m-{task % count}" for task in range(16 * count)}
    chosen = choose_keepers(machines, frozenset(machines.values()))
    assert all(own == machines[task] != partner for task, (own, partner, *_) in chosen.items())
    assert set(Counter(some[1] for some in chosen.values()).values()) == {16}


def test_an_unheard_coordinator_deletes_nothing_that_its_offered_copy_needs():
    offer, of_copy, later, last = (CheckpointRef(iteration, 1, "key", "") for iteration in (10, 20, 30, 40))
    unrecorded, copy = Unrecorded(), CheckpointRef(20, 1, "copy", "")
    markers = [marker for ref in (offer, of_copy, later, last) for marker in unrecorded.add(ref, copy)]
    assert [(marker.replaced, marker.offer) for marker in markers] == [(None, None), (None, None), (later, copy)]


def test_no_copy_builds_on_pages_that_were_dropped(pool):
    pool.write((1, 1))
    for iteration in range(2, 8):
        keeper = pool.machines["own"]._by_job["a"][0]
        keeper.drop_copies()
        written = pool.write((1, iteration), recorded=(1, iteration - 1))
        assert pool.read(written, "own").saved.image.pages == pool.pages.tobytes()


def test_a_copy_is_saved_though_the_worker_that_held_its_libraries_open_has_gone(pool, tmp_path, monkeypatch):
    (path := tmp_path / "libfft.so").write_bytes(b"library")
    digest = hashlib.sha256(b"library").hexdigest()
    known = SimpleNamespace(path=bytes(path), sha256=digest, version=known_files.version(path.stat()))
    monkeypatch.setattr(checkpoints, "decode", lambda head: SimpleNamespace(stored=[known]), raising=False)
    image = Image(b"head", pool.pages.reshape(-1).data, [MappedFile("/proc/0/fd/9", digest, 7)])
    order = KeepOrder(pool.addresses, None, False, False)
    kept = give_to_keepers(pool.keepers, (1, 5), 1, [RankCopy(0, SavedRank(image))], order).ranks
    writer = checkpoints.PartWriter(TaskOrder("a", 1, 2, "worker"), pool.keepers)
    assert writer.rescue(CheckpointStore(MemoryBlobs(), "a"), RescueCopy(1, 5, kept, pool.addresses, [])).part


def test_a_coded_rank_comes_back_over_sockets_from_data_and_parity(pool):
    third = pool.machines["third"] = MachineKeepers("third", "127.0.0.3", Network(), 1 << 24, lambda *_: 0)
    third.follow(["a"], {"a": pool.keepers._identity})
    addresses = pool.addresses | {"third": f"127.0.0.3:{third.ports['a']}"}
    (kept,) = give_to_keepers(pool.keepers, (1, 1), 1, [pool.rank], KeepOrder(addresses, None, False, False, 2)).ranks
    for lost in addresses:
        assert read_kept(pool.keepers, {one: addresses[one] for one in addresses if one != lost}, kept) == pool.rank


@pytest.mark.parametrize(
    ("ample", "fresh_s", "available", "is_ample"),
    [(1.5, 0, 9, False), (2.5, 0, 9, True), (1.5, 1, 9, True), (2.5, 1, 1.5, False)],
)
def test_a_replaced_copy_gives_its_memory_back_if_that_is_cheap_or_needed(ample, fresh_s, available, is_ample, pool):
    machine, size = pool.machines["partner"], PAGES * PAGE_BYTES
    keeper, machine.room.ample_bytes = machine._by_job["a"][0], ample * size
    machine.room._available, machine.room._reserve_bytes = lambda: available * size, 0
    machine.room.note_fresh(size, fresh_s)
    for iteration in range(1, 6):
        pool.pages += 1
        written = pool.write((1, iteration), (1, iteration - 1))
        keeper.follow((1, iteration))
        assert pool.read(written, "partner") == pool.rank
    assert machine.room.used_bytes == (1 + is_ample) * PAGES * PAGE_BYTES and written.is_short != is_ample
    assert np.frombuffer(keeper.pages, np.uint8).reshape(-1, PAGE_BYTES).any(axis=1).sum() == (1 + is_ample) * PAGES


@pytest.mark.parametrize(("kept_every", "is_given_back"), [(8, True), (2, False)])
def test_scattered_pages_of_a_replaced_copy_are_given_back_where_few_lie_between(kept_every, is_given_back, pool):
    machine = pool.machines["partner"]
    machine.room.ample_bytes = 0
    pool.write((1, 1))
    pool.pages.reshape(PAGES, -1)[changed := np.arange(PAGES) % kept_every > 0] += 1
    written = pool.write((1, 2), (1, 1))
    machine._by_job["a"][0].follow((1, 2))
    assert pool.read(written, "partner") == pool.rank
    kept = changed[512:].sum() if is_given_back else changed.sum()
    assert machine.room.used_bytes == (PAGES + kept) * PAGE_BYTES


@pytest.mark.parametrize(("slow_arrivals", "is_short"), [(1, True), (4, False)])
def test_one_slow_arrival_of_eight_does_not_make_a_machine_keep_its_spare_memory(slow_arrivals, is_short):
    (room := Room(1 << 30, ample_bytes=0)).take(64 << 20)
    for arrival in range(8):
        room.note_fresh(64 << 20, 0.04 if arrival < slow_arrivals else 0.008)
    assert room.is_short == is_short


def test_late_word_of_a_recorded_copy_costs_the_next_one_nothing(pool):
    keeper, pool.machines["own"].room.ample_bytes = pool.machines["own"]._by_job["a"][0], 0
    first = pool.write((1, 1))
    pool.pages += 1
    second = pool.write((1, 2), (1, 1))
    keeper.follow((1, 1))
    assert pool.read(second, "own") == pool.rank and pool.read(first, "own")


def test_a_copy_stays_though_the_kernel_reclaims_what_it_can(pool):
    """As it does when a large file is read. Without this advice, a test would have to fill the machine's page cache."""
    written = pool.write((1, 1))
    pool.machines["own"]._by_job["a"][0]._memory.madvise(MADV_PAGEOUT)
    assert pool.read(written, "own") == pool.rank and not pool.machines["own"].dropped


def test_a_shortage_takes_spare_memory_first_and_then_the_copy_and_is_told(pool):
    machine, size = pool.machines["partner"], PAGES * PAGE_BYTES
    room, keeper = machine.room, machine._by_job["a"][0]
    room.ample_bytes = 9 * size
    pool.write((1, 1))
    pool.pages += 1
    written = pool.write((1, 2), (1, 1))
    keeper.follow((1, 2))
    assert room.used_bytes == 2 * size
    room._available = lambda: LEAST_RESERVE_BYTES + size - room.used_bytes
    eventually(lambda: room.used_bytes == size)
    assert pool.read(written, "partner") == pool.rank and not machine.dropped
    room._available = lambda: LEAST_RESERVE_BYTES - room.used_bytes
    eventually(lambda: room.used_bytes == 0)
    assert machine.dropped == {"a": (1, 2)} and not np.frombuffer(keeper.pages, np.uint8).any()
    with pytest.raises(DamagedError, match="ran short of memory"):
        pool.read(written, "partner")


def test_a_rank_that_is_arriving_when_its_copy_is_dropped_is_refused(pool):
    keeper, hashes = pool.machines["own"]._by_job["a"][0], bytes(range(160))
    with pytest.raises(KeeperError, match="dropped"), keeper.receiving(Put((1, 1), 0, 1, None, hashes, b"")):
        keeper.drop_copies()


def test_a_keeper_refuses_a_copy_that_it_would_have_to_drop_at_once(pool):
    pool.machines["partner"].room._available = lambda: LEAST_RESERVE_BYTES + PAGES * PAGE_BYTES
    assert pool.write((1, 1)).refusals == {"partner": "its programs leave too little memory for copies"}
