"""A machine's keepers. Each listens on a port of its own, and admits only the holders of its job's identity."""

import threading
import time
from collections.abc import Collection, Mapping
from contextlib import suppress
from functools import partial

import msgspec

from ebbtide.copies.client import STALL_S, Reply, target_name
from ebbtide.copies.keeper import ROOM_SHARE, Get, Keeper, KeeperError, Put, Room, ranges_of
from ebbtide.transport.bulk import StreamListener
from ebbtide.transport.identity import Identity
from ebbtide.transport.network import Network
from ebbtide.transport.stream import Stream, framed

_decode_request = msgspec.msgpack.Decoder(Put | Get).decode


class MachineKeepers:
    """Threads serve the connections, so no call here waits for one."""

    def __init__(self, machine: str, host: str, network: Network, memory_bytes: int) -> None:
        self.room = Room(int(ROOM_SHARE * memory_bytes))
        self._target, self._host, self._network = target_name(machine), host, network
        self._by_job: dict[str, tuple[Keeper, StreamListener]] = {}

    @property
    def ports(self) -> dict[str, int]:
        return {job: listener.port for job, (_, listener) in self._by_job.items()}

    def follow(self, jobs: Collection[str], identities: Mapping[str, Identity]) -> None:
        """Keeps the copies of exactly these jobs."""
        for job in self._by_job.keys() - jobs:
            keeper, listener = self._by_job.pop(job)
            listener.close()
            threading.Thread(target=keeper.close, name="free-copies", daemon=True).start()
        for job in identities.keys() - self._by_job.keys():
            with suppress(OSError):  # the job does without this machine, until the next orders
                serve = partial(_serve, keeper := Keeper(self.room))
                listener = StreamListener(self._host, identities[job], self._network, self._target, serve, 2 * STALL_S)
                self._by_job[job] = keeper, listener


def _serve(keeper: Keeper, stream: Stream) -> None:
    def reply(answer: Reply, *body: memoryview) -> None:
        stream.write(framed(msgspec.msgpack.encode(answer), body))

    try:
        request = _decode_request(stream.read_payload()[0])
        if isinstance(request, Get):
            reply(Reply(), *keeper.get(request))
            return
        with keeper.receiving(request) as arrival:
            reply(Reply(), arrival.lacking.data)
            for gap in ranges_of(keeper.pages, arrival.slots):
                stream.read_into(gap)
        reply(Reply(cpu_s=time.thread_time()))
    except (KeeperError, msgspec.DecodeError) as error:
        reply(Reply(str(error)))
