"""`python -m benchmarks.network.delay ONE OTHER MILLISECONDS`: a long cable between two new interfaces.

It does the work of the kernel's `netem`, which the small kernels of many virtual machines lack.
"""

import fcntl
import os
import select
import struct
import sys
import time
from collections import deque
from contextlib import suppress

_TUNSETIFF, _ETHERNET_FRAMES = 0x400454CA, 0x1002  # IFF_TAP and IFF_NO_PI
_LONGEST_FRAME = 1 << 17


def make_interface(name: str) -> int:
    descriptor = os.open("/dev/net/tun", os.O_RDWR)
    fcntl.ioctl(descriptor, _TUNSETIFF, struct.pack("16sH22x", name.encode(), _ETHERNET_FRAMES))
    return descriptor


def carry(one: int, other: int, delay_s: float) -> None:
    held: deque[tuple[float, int, bytes]] = deque()
    while True:
        wait_s = max(held[0][0] - time.monotonic(), 0.0) if held else None
        for end in select.select([one, other], [], [], wait_s)[0]:
            held.append((time.monotonic() + delay_s, other if end == one else one, os.read(end, _LONGEST_FRAME)))
        while held and held[0][0] <= time.monotonic():
            _, end, frame = held.popleft()
            with suppress(OSError):  # the interface is not up yet
                os.write(end, frame)


if __name__ == "__main__":
    ends = make_interface(sys.argv[1]), make_interface(sys.argv[2])
    print("ready", flush=True)
    carry(*ends, float(sys.argv[3]) / 1e3)
