"""A machine's keepers. Each listens on a port of its own, and admits only the holders of its job's identity."""

import threading
import time
from collections.abc import Callable, Collection, Mapping
from contextlib import suppress
from functools import partial

import msgspec
import numpy as np

from ebbtide.base import allowance
from ebbtide.copies.client import END, STALL_S, Reply, target_name
from ebbtide.copies.keeper import Arrival, Get, Keeper, Put, Stamp, ranges_of
from ebbtide.copies.room import AMPLE_SHARE, LEAST_RESERVE_BYTES, RESERVE_SHARE, ROOM_SHARE, KeeperError, Room
from ebbtide.copies.shortage import ShortageWatch
from ebbtide.snapshot.image import PAGE_BYTES
from ebbtide.snapshot.pages import read_buffer
from ebbtide.transport.bulk import StreamListener
from ebbtide.transport.identity import Identity
from ebbtide.transport.network import Network
from ebbtide.transport.stream import Stream, framed

_PAGES_A_READ = 4096
_FEWEST_TIMED, _MOST_TIMED = 2048, 16384  # of an arrival's fresh pages
_LONGEST_READ_S = STALL_S / 4  # the worker hears nothing meanwhile
_decode_request = msgspec.msgpack.Decoder(Put | Get).decode


class MachineKeepers:
    """Threads serve the connections, so no call here waits for one."""

    def __init__(
        self, machine: str, host: str, network: Network, memory_bytes: int, pid_of: Callable[[str, int], int]
    ) -> None:
        """`pid_of` gives the process of a job's task, or 0 if that is not on this machine. Any thread may call it."""
        reserve_bytes = max(RESERVE_SHARE * min(memory_bytes, allowance.memory_bytes()), LEAST_RESERVE_BYTES)
        most_bytes, ample_bytes = int(ROOM_SHARE * memory_bytes), AMPLE_SHARE * memory_bytes
        self.room = Room(most_bytes, ample_bytes, allowance.available_bytes, reserve_bytes)
        self._watch = ShortageWatch(self.room)
        self._pid_of = pid_of
        self._target, self._host, self._network = target_name(machine), host, network
        self._by_job: dict[str, tuple[Keeper, StreamListener]] = {}

    @property
    def ports(self) -> dict[str, int]:
        return {job: listener.port for job, (_, listener) in self._by_job.items()}

    @property
    def dropped(self) -> dict[str, Stamp]:
        """By job, the newest copy that a shortage has taken."""
        return {job: keeper.dropped for job, (keeper, _) in self._by_job.items() if keeper.dropped}

    def follow(self, jobs: Collection[str], identities: Mapping[str, Identity]) -> None:
        """Keeps the copies of exactly these jobs."""
        for job in self._by_job.keys() - jobs:
            keeper, listener = self._by_job.pop(job)
            listener.close()
            threading.Thread(target=keeper.close, name="free-copies", daemon=True).start()
        for job in identities.keys() - self._by_job.keys():
            with suppress(OSError):  # the job does without this machine, until the next orders
                serve = partial(_serve, keeper := Keeper(self.room), partial(self._pid_of, job))
                listener = StreamListener(self._host, identities[job], self._network, self._target, serve, 2 * STALL_S)
                self._by_job[job] = keeper, listener
        self._watch.follow([keeper for keeper, _ in self._by_job.values()])

    def note_recorded(self, job: str, recorded: Stamp) -> None:
        if job in self._by_job:
            threading.Thread(target=self._by_job[job][0].follow, args=[recorded], name="free-copy", daemon=True).start()


def _serve(keeper: Keeper, pid_of: Callable[[int], int], stream: Stream) -> None:
    while True:  # until the worker closes the connection, or is silent for too long
        _answer(keeper, pid_of, stream)


def _answer(keeper: Keeper, pid_of: Callable[[int], int], stream: Stream) -> None:
    def reply(answer: Reply, *body: memoryview) -> None:
        stream.write(framed(msgspec.msgpack.encode(answer), body))

    began_s = time.thread_time()
    try:
        request = _decode_request(stream.read_payload()[0])
        if isinstance(request, Get):
            pages, tail = keeper.get(request)
            reply(Reply(), memoryview(tail))
            stream.write(pages)
            return
        with keeper.receiving(request) as arrival:
            _time_fresh_pages(keeper, arrival)
            count = _read_from_worker(pid_of(request.task), request.pages_at, arrival, keeper.pages)
            reply(Reply(), arrival.lacking[count:].data)
            for gap in *ranges_of(keeper.pages, arrival.slots[count:]), memoryview(bytearray(END)):
                stream.read_into(gap)
        reply(Reply(cpu_s=time.thread_time() - began_s, is_short=keeper.is_short))
    except (KeeperError, msgspec.DecodeError) as error:
        reply(Reply(str(error)))


def _time_fresh_pages(keeper: Keeper, arrival: Arrival) -> None:
    if len(slots := arrival.fresh[:_MOST_TIMED]) >= _FEWEST_TIMED:
        began_s = time.thread_time()
        np.frombuffer(keeper.pages, np.uint8)[slots * PAGE_BYTES] = 0
        keeper.room.note_fresh(len(slots) * PAGE_BYTES, time.thread_time() - began_s)


def _read_from_worker(pid: int, address: int, arrival: Arrival, pages: memoryview) -> int:
    """Returns how many of the lacking pages it has read. A socket takes three times the processor time."""
    count, deadline = 0, time.monotonic() + _LONGEST_READ_S
    while pid and address and count < len(arrival.slots) and time.monotonic() < deadline:
        numbers, slots = arrival.lacking[count:][:_PAGES_A_READ], arrival.slots[count:][:_PAGES_A_READ]
        if not read_buffer(pid, address, numbers, slots, pages):
            break
        count += len(slots)
    return count
