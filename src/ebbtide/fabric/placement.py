"""Where a job's ranks are, and the memory that those of one machine share."""

import errno
import hmac
import ipaddress
import mmap
import os
import secrets
import socket
import struct
import time
from collections.abc import Sequence
from contextlib import suppress
from pathlib import Path

from msgspec import Struct

from ebbtide.base import linux
from ebbtide.fabric import formats
from ebbtide.fabric.events import Counters

_BACKLOG = 4096  # every rank may dial at once, even before the listener's rank has been restored
_FIND_TRIES, _FIND_PAUSE_S = 5000, 0.001
CREDENTIALS = struct.Struct("=3i")  # Linux's ucred: process, user, group


class Place(Struct, frozen=True, array_like=True):
    """Where one rank is. Ranks on the same machine use shared memory, and all others TCP."""

    machine: str
    worker: int
    host: str  # the IP address of the rank's listener, not a name
    port: int


class FixedSize(Struct, frozen=True):
    """The run under `mpiexec` whose time the ranks' critical-path clocks keep."""

    cores: Sequence[int] = ()  # of each rank, numbered from 0; by default each has its own
    machine_cores: int = formats.MAX_RANKS
    cold_percent: int = 0  # of the first work after each wait, which that run would not spend
    clocks: Sequence[int] = ()  # ranks of one machine with the same number share a clock; by default, as `cores`


class Placement(Struct, frozen=True):
    """Every worker of the job must be given the same one."""

    number: int  # never used for another placement with the same secret
    places: list[Place]  # by rank
    fixed_size: FixedSize = FixedSize()
    patience_s: float = 30.0  # for how long a peer may be unreachable before that is reported


def listen(host: str) -> socket.socket:
    """A listener for one rank, on an IP address. The worker keeps it for as long as the rank is there."""
    family = socket.AF_INET6 if ipaddress.ip_address(host).version == 6 else socket.AF_INET
    listener = socket.create_server((host, 0), family=family, backlog=_BACKLOG)
    listener.setblocking(False)
    return listener


class Segment:
    """A worker's hold on its machine's shared memory for one placement. Keep it open until a later one is in use.

    The memory has no name in any file system, so nothing of it outlives a kill. The first worker to ask creates it, and
    listens on an abstract socket whose name all the machine's workers can derive. The kernel tells the others which
    process listens there, and they open the memory through /proc. So the first worker need not answer, or even run.
    """

    def __init__(self, secret: bytes, placement: Placement, machine: str) -> None:
        """`secret` is known only to the workers of one attempt. Ranks get only a key that is derived from it."""
        if not 0 < len(placement.places) <= formats.MAX_RANKS:
            raise ValueError(f"a job has 1 to {formats.MAX_RANKS:,} ranks, not {len(placement.places):,}")
        self.placement = placement
        self.key = hmac.digest(secret, f"fabric key {placement.number}".encode(), "sha256")
        here = (rank for rank, place in enumerate(placement.places) if place.machine == machine)
        self._boxes = {rank: box for box, rank in enumerate(here)}
        self._name = "ebbtide-" + hmac.digest(self.key, f"segment {machine}".encode(), "sha256")[:16].hex()
        self._signpost = socket.socket(socket.AF_UNIX)
        self.descriptor = self._find_or_create()
        self._memory = mmap.mmap(self.descriptor, formats.RINGS_AT)

    def counters(self, rank: int) -> Counters | None:
        """None unless the rank is attached to this segment."""
        box = self._box_at(rank)
        if not self._memory[box + formats.IS_LIVE_AT]:
            return None
        start = box + formats.COUNTERS_AT
        return formats.unpack_counters(self._memory[start : start + formats.COUNTERS.size])

    def allow_work(self, rank: int, work_s: float) -> None:
        with memoryview(self._memory).cast("q") as words:
            words[(self._box_at(rank) + formats.ALLOWED_WORK_AT) // words.itemsize] = round(work_s * 1e9)

    def take_partners(self, rank: int) -> set[int]:
        start, size = self._box_at(rank) + formats.PARTNERS_AT, formats.MAX_RANKS // 8
        bits = int.from_bytes(self._memory[start : start + size], "little")
        self._memory[start : start + size] = bytes(size)
        return {partner for partner in range(bits.bit_length()) if bits >> partner & 1}

    def __contains__(self, rank: int) -> bool:
        """Whether the segment is open, and has a box for the rank."""
        return rank in self._boxes

    def close(self) -> None:
        if not self._memory.closed:
            self._boxes = {}
            self._signpost.close()
            self._memory.close()
            os.close(self.descriptor)

    def _box_at(self, rank: int) -> int:
        return formats.BOXES_AT + self._boxes[rank] * formats.BOX_BYTES

    def _find_or_create(self) -> int:
        for _ in range(_FIND_TRIES):
            if (descriptor := self._find()) is not None or (descriptor := self._create()) is not None:
                return descriptor
            time.sleep(_FIND_PAUSE_S)  # another worker is between `bind` and `listen`
        raise TimeoutError("the worker that is creating this machine's shared memory has stopped")

    def _find(self) -> int | None:
        with socket.socket(socket.AF_UNIX, socket.SOCK_STREAM | socket.SOCK_NONBLOCK) as probe:
            if probe.connect_ex(f"\0{self._name}"):
                return None
            pid, user, _ = CREDENTIALS.unpack(probe.getsockopt(socket.SOL_SOCKET, socket.SO_PEERCRED, CREDENTIALS.size))
        if user != os.geteuid():
            raise PermissionError(f"a process of user {user} poses as a worker of this job")
        with suppress(FileNotFoundError):  # that worker may end meanwhile
            for entry in Path(f"/proc/{pid}/fd").iterdir():
                with suppress(FileNotFoundError):  # or close other descriptors
                    if self._is_segment(entry):
                        descriptor = os.open(entry, os.O_RDWR)
                        if self._is_segment(Path(f"/proc/self/fd/{descriptor}")):
                            return descriptor
                        os.close(descriptor)
        return None

    def _is_segment(self, entry: Path) -> bool:
        return os.readlink(entry).startswith(f"/memfd:{self._name}")

    def _create(self) -> int | None:
        """Returns None if another worker was first. The memory is complete before any other can find it."""
        descriptor = linux.memfd_create(self._name)
        try:
            os.ftruncate(descriptor, formats.RINGS_AT + len(self._boxes) * formats.RING_BYTES)
            os.pwrite(descriptor, self._head(), 0)
            self._signpost.bind(f"\0{self._name}")
            self._signpost.listen(_BACKLOG)
        except OSError as error:
            os.close(descriptor)
            if error.errno != errno.EADDRINUSE:
                raise
            return None
        return descriptor

    def _head(self) -> bytes:
        placement = self.placement
        salt = secrets.randbits(64) | 1  # odd, so that zeroed memory never looks like a stamped record
        patience_ms = round(placement.patience_s * 1000)
        fixed = placement.fixed_size
        parts = [formats.SEGMENT_HEAD.pack(formats.VERSION, len(self._boxes), fixed.cold_percent, patience_ms, salt)]
        cores = fixed.cores or range(len(placement.places))
        clocks = fixed.clocks or cores
        core_boxes = {clocks[rank]: box for rank, box in self._boxes.items()}
        for rank, (place, core) in enumerate(zip(placement.places, cores, strict=True)):
            boxes = self._boxes.get(rank, -1), core_boxes.get(clocks[rank], -1)
            family = socket.AF_INET6 if ":" in place.host else socket.AF_INET
            address = family, place.port, socket.inet_pton(family, place.host)
            parts.append(formats.PLACE.pack(*boxes, core // fixed.machine_cores, *address))
        return b"".join(parts)
