"""Shells that run the real tasks in virtual time. Every message goes through the real codec."""

import io
import math
from contextlib import suppress

import msgspec

from ebbtide.base.trouble import Trouble
from ebbtide.copies.client import Reply
from ebbtide.copies.keeper import ranges_of
from ebbtide.copies.room import KeeperError
from ebbtide.protocol import peer
from ebbtide.protocol.control import HEARTBEAT_S
from ebbtide.runtime import actions
from ebbtide.runtime.coordinator.core import Coordinator
from ebbtide.store import markers
from ebbtide.store.blobs import BlobsError, MissingBlobError, StoreFullError
from ebbtide.store.checkpoint import CheckpointStore
from ebbtide.store.published import Published
from ebbtide.store.redundancy import DamagedError
from tests.sim.kernel import Process

_decode = msgspec.msgpack.Decoder(peer.PeerMessage).decode


class MemoryBlobs:
    def __init__(self):
        self.objects = {}
        self.down = False
        self.replies_to_lose = 0
        self.capacity = math.inf
        self.on_delete = lambda keys: None

    def _reach(self):
        if self.down:
            raise BlobsError("the store is down")

    def put(self, key, parts):
        self._reach()
        assert key not in self.objects, "a key is never written twice"
        data = b"".join(parts)
        if self.capacity < math.inf and sum(map(len, self.objects.values())) + len(data) > self.capacity:
            raise StoreFullError("it is at its capacity")
        self.objects[key] = data
        if self.replies_to_lose:
            self.replies_to_lose -= 1
            raise BlobsError("the store did not answer")

    def get(self, key, offset=0, length=None):
        self._reach()
        if key not in self.objects:
            raise MissingBlobError(key)
        return self.objects[key][offset:][:length]

    def keys(self, prefix):
        self._reach()
        return [key for key in self.objects if key.startswith(prefix)]

    def sizes(self, prefix):
        return {key: len(self.objects[key]) for key in self.keys(prefix)}

    def delete(self, keys):
        self._reach()
        self.on_delete(keys)
        for key in keys:
            self.objects.pop(key, None)


class Ground:
    """What the tasks of a simulation share: who listens where, the checkpoint store, and the history."""

    def __init__(self, kernel):
        self.kernel = kernel
        self.listeners = {}
        self.blobs = MemoryBlobs()
        self.keepers = {}  # by address: the process that has it, and the `Keeper`
        self.given = {}  # by job, machine, stamp and rank: when a keeper took those bytes, and the bytes
        self.fetched = []  # the asking machine, the keeper's, and the rank
        self.unanswered = set()  # the job, the keeper's machine and the stamp, where a fault has stopped a read
        self.sent_at = {}  # by job and attempt: when a slow upload last moved bytes
        self.history = []
        self.watchers = []  # each is called with (task, action) before the action is carried out
        self.is_store_shared = False  # it takes one chunk at a time, and not any number
        self._store_free_at = 0.0
        self._ports = 0

    def queue_at_store(self, chunk_s):
        """Returns how long it is until the store has taken a chunk, which by itself takes `chunk_s`."""
        if not self.is_store_shared:
            return chunk_s
        self._store_free_at = max(self._store_free_at, self.kernel.now) + chunk_s
        return self._store_free_at - self.kernel.now

    def listen(self, task):
        self._ports += 1
        self.listeners[f"{task.host}:{self._ports}"] = task
        return self._ports


def deliver(held, pages):
    """Ends a `Keepers.get`."""
    sent = io.BytesIO(held[0])
    assert all(sent.readinto(gap) == len(gap) for gap in pages) and not sent.read()
    return held[1]


class Keepers:
    """Implements `copies.client.Keepers` for one worker. A call takes no time."""

    def __init__(self, task):
        self._task, self._ground = task, task.ground

    def put(self, machine, address, put, read):
        keeper = self._reach(machine, address)
        with keeper.receiving(put) as arrival:
            sent = io.BytesIO(b"".join(b"".join(some) for some in read(arrival.lacking)))
            assert all(sent.readinto(gap) == len(gap) for gap in ranges_of(keeper.pages, arrival.slots))
        slots, tail = keeper._held[put.stamp, put.rank]
        held = b"".join(ranges_of(keeper.pages, slots)), tail
        self._ground.given[self._task.order.job, machine, put.stamp, put.rank] = self._ground.kernel.now, held
        return Reply(is_short=keeper.is_short)

    def get(self, machine, address, wanted, pages):
        if not self._reaches(machine, address):
            self._ground.unanswered.add((self._task.order.job, machine, wanted.stamp))
        held, tail = self._reach(machine, address).get(wanted)
        self._ground.fetched.append((self._task.host, machine, wanted.rank))
        return deliver((b"".join(held), tail), pages)

    def _reaches(self, machine, address):
        ways = {(self._task.host, machine), (machine, self._task.host)}
        return self._ground.keepers[address][0].running and ways.isdisjoint(self._ground.kernel.cuts)

    def _reach(self, machine, address):
        if not self._reaches(machine, address):
            raise KeeperError("it did not answer")
        return self._ground.keepers[address][1]


class TaskShell(Process):
    def __init__(self, ground, host, order):
        super().__init__(ground.kernel, host)
        self.ground, self.order = ground, order
        self.port = ground.listen(self)
        self.checkpoints = CheckpointStore(ground.blobs, order.job)
        self.places = {}
        self.links = {}
        self.lost = set()

    def act(self):
        while self.alive and (todo := self.core.take_actions()):
            for action in todo:
                if not self.survives(action):
                    return
                self.carry_out(action)

    def survives(self, action):
        """Shows the watchers what is about to happen. One of them may kill the task."""
        for watcher in list(self.ground.watchers):
            watcher(self, action)
        return self.alive

    def carry_out(self, action):
        match action:
            case actions.Send():
                for task in action.tasks:
                    self.send(task, action.message)
            case actions.Connect():
                self.places |= action.places
                for task in action.tasks:
                    if other := self.link(task):
                        self.kernel.stream(self, other, self.kernel.stream, other, self, self.core.on_connected, task)
            case actions.Note():
                who = {"role": self.order.role, "job": self.order.job, "term": self.order.term, "seat": self.order.task}
                self.ground.history.append({"e": action.event, "t": self.kernel.now, **who, **action.facts})
            case _:
                raise AssertionError(action)

    def link(self, task):
        if task not in self.links and task not in self.lost:
            other = self.links[task] = self.ground.listeners[self.places[task].address]
            assert (other.order.job, other.order.term, other.order.task) == (self.order.job, self.order.term, task)
            if other.alive and self.order.task not in other.lost:
                other.links.setdefault(self.order.task, self)
            elif other.announces_death:
                self.kernel.stream(other, self, self.close, task)
        return None if task in self.lost else self.links[task]

    def send(self, task, message, lane=0):
        if other := self.link(task):
            frame = msgspec.msgpack.encode(message)
            self.kernel.stream(self, other, other.receive, self.order.task, frame, lane=lane)

    def receive(self, sender, frame):
        if sender not in self.lost:
            self.on_message(sender, _decode(frame))

    def close(self, task):
        if task not in self.lost:
            self.lost.add(task)
            self.on_link_lost(task)

    def reset_link(self, task):
        """Whatever is in flight either way is lost."""
        other = self.links[task]
        self.handle(self.close, task)
        other.after(self.kernel.latency(), other.close, self.order.task)

    announces_death = True

    def kill(self, silently=False):
        """A killed process's links close. Those of a machine that vanishes just go quiet."""
        if self.alive:
            super().kill()
            self.announces_death = not silently
            for other in [] if silently else self.links.values():
                self.kernel.stream(self, other, other.close, self.order.task)

    def in_background(self, work):
        def attempt():
            try:
                if (self.host, "store") in self.kernel.cuts:
                    raise BlobsError("the store is out of reach")
                work()
            except BlobsError as error:
                self.on_store_delayed(error.trouble)
                self.after(1.0, attempt)
            except DamagedError as error:
                self.on_damaged(error.trouble)

        self.after(10 * self.kernel.latency(), attempt)


class CoordinatorShell(TaskShell):
    """`report` is called with each report for the controller."""

    def __init__(self, ground, host, order, spec, report, speed=1.0):
        super().__init__(ground, host, order)
        self.core = Coordinator(order, spec, speed, self.kernel.now)
        self.report = report
        self.after(self.kernel.latency(), self._tick)

    def _tick(self):
        self.after(HEARTBEAT_S, self._tick)
        self.core.tick(self.kernel.now)

    def on_notice(self, tasks, left_s):
        self.core.on_notice(self.kernel.now, peer.Notice(tasks, left_s))

    def on_directive(self, directive):
        self.core.on_directive(self.kernel.now, directive)

    def on_message(self, sender, message):
        self.core.on_message(self.kernel.now, sender, message)

    def on_link_lost(self, task):
        self.core.on_link_lost(self.kernel.now, task, Trouble("reset"))

    def on_store_delayed(self, cause):
        self.core.on_store_delayed(self.kernel.now, cause)

    def on_damaged(self, cause):
        self.core.on_damaged(self.kernel.now, cause)

    def carry_out(self, action):
        match action:
            case actions.SendReport():
                self.report(action.report)
            case actions.FetchManifest():
                self.in_background(
                    lambda: self.core.on_manifest(
                        self.kernel.now, *self.checkpoints.reopen(action.ref, action.most_bytes)
                    )
                )
            case actions.Commit():
                self.in_background(
                    lambda: self.core.on_committed(self.kernel.now, *self.checkpoints.commit(action.draft))
                )
            case actions.WriteMarker():
                self.in_background(
                    lambda: self.core.on_marker_written(
                        markers.announce(self.ground.blobs, self.order.job, action.ref, action.replaced, action.offer)
                    )
                )
            case actions.DiscardRolledBack():
                self.in_background(lambda: self.checkpoints.discard_rolled_back(self.order.term, action.restored))
            case actions.Sweep():
                self.in_background(lambda: self._sweep(action))
            case _:
                super().carry_out(action)

    def _sweep(self, sweep):
        self.checkpoints.sweep(sweep.keep_from, self.order.term)
        with suppress(DamagedError):
            if sweep.oldest:
                self.checkpoints.sweep_files(self.checkpoints.manifest(sweep.oldest), sweep.own_files_only)


def published(checkpoints, ref, kept={}):  # noqa: B006
    """The result and the emitted values, as a client would read them."""
    found = Published(checkpoints, checkpoints.manifest(ref), kept)
    outputs = [(one.iteration, one.block, one.value.load()) for one in found.emitted()]
    assert not found.losses
    return found.result().load(), outputs
