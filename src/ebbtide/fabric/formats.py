"""The bytes that a worker and a rank's message library exchange. `c/formats.h` is the library's copy.

An image holds the library that its rank was started with, and a newer worker may restore it. So this is a stored
format. Any change to it needs a new `VERSION`, and a worker that speaks both. Ranks may send each other a new kind of
message only under a variable that earlier jobs lack; see `environment.py`.
"""

import struct
from enum import IntEnum

from msgspec.structs import astuple

from ebbtide.fabric.events import Counters

VERSION = 1
MAX_RANKS = 2048
CONTROL_FD, PMI_FD = 900, 901  # in the rank; above what programs use, and under the usual limit of 1,024


class OrderKind(IntEnum):
    WELCOME = 1
    ATTACH = 2  # comes with the segment and the listener
    DRAIN = 3
    SET = 4  # changes only the settings, which every order carries


class ReportKind(IntEnum):
    JOINED = 1
    DETACHED = 2  # the serial number of the drain
    BROKEN = 3  # peer, fault, errno
    LEFT = 4


COUNTERS = struct.Struct("=13q")
_COUNTS = 7  # the counters after these are nanoseconds

# version, kind, serial, rank, ranks, generation, spin_us, company, key, counters
ORDER = struct.Struct(f"=8I32s{COUNTERS.size}s")
# version, kind, three details, counters
REPORT = struct.Struct(f"=2I3q{COUNTERS.size}s")

# A segment has a head, a place for each rank of the job, and then a box and a ring for each rank of the machine.
SEGMENT_HEAD = struct.Struct("=4IQ40x")  # version, boxes, cold_percent, patience_ms, salt
PLACE = struct.Struct("=3i2H16s")  # box, its worker's first box, node, address family, port, address
BOXES_AT, BOX_BYTES = 68 << 10, 1 << 10
RINGS_AT, RING_BYTES = BOXES_AT + MAX_RANKS * BOX_BYTES, 512 << 10
# Within a box:
ALLOWED_WORK_AT, IS_LIVE_AT, COUNTERS_AT, PARTNERS_AT = 200, 512, 520, 768


def unpack_counters(data: bytes) -> Counters:
    values = COUNTERS.unpack(data)
    return Counters(*values[:_COUNTS], *(nanoseconds / 1e9 for nanoseconds in values[_COUNTS:]))


def pack_counters(counters: Counters) -> bytes:
    values = astuple(counters)
    return COUNTERS.pack(*values[:_COUNTS], *(round(seconds * 1e9) for seconds in values[_COUNTS:]))
