"""Chooses the ports of the simulated cloud or the rosters, and of the controllers. No stored data depends on them."""

import random
import socket
from collections.abc import Sequence
from itertools import islice

from ebbtide.cluster.errors import ClusterError

# Below the range that Linux gives to outgoing connections, one of which could take a stopped service's port.
FREE_PORTS = range(21_000, 32_000)  # the stores draw theirs from below, before any of these is bound


def is_free(port: int) -> bool:
    try:
        with socket.create_server(("127.0.0.1", port)):
            return True
    except OSError:
        return False


def choose_ports(first: int | None, count: int, earlier: Sequence[int] = ()) -> list[int]:
    """Those from `first` on, or else free ones. Each `earlier` port that is still free keeps its place."""
    if first:
        return list(range(first, first + count))
    shuffled = random.SystemRandom().sample(FREE_PORTS, len(FREE_PORTS))
    drawn = list(islice((port for port in shuffled if port not in earlier and is_free(port)), count))
    if len(drawn) < count:
        raise ClusterError("found no free ports on this host; set `first_port`")
    return [old if is_free(old) else new for old, new in zip(earlier or drawn, drawn, strict=True)]
