"""Chooses the ports of the simulated cloud or the rosters, and of the controllers. No stored data depends on them."""

import random
import socket
from collections.abc import Sequence
from itertools import islice

from ebbtide.base.port_range import port_ranges
from ebbtide.cluster.errors import ClusterError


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
    try:
        _, ports = port_ranges()
    except ValueError as error:
        raise ClusterError(str(error)) from None
    shuffled = random.SystemRandom().sample(ports, len(ports))
    drawn = list(islice((port for port in shuffled if port not in earlier and is_free(port)), count))
    if len(drawn) < count:
        raise ClusterError("found no free ports on this host; set `first_port`")
    return [old if is_free(old) else new for old, new in zip(earlier or drawn, drawn, strict=True)]
