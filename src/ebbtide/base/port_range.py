"""The ports from which a cluster without a `first_port` draws its own."""

import os
import re

PORTS_VARIABLE = "EBBTIDE_PORTS"
# Below the range that Linux gives to outgoing connections, one of which could take a stopped service's port.
USUAL_PORTS = range(10_000, 32_000)


def port_ranges() -> tuple[range, range]:
    """One half for the stores, and one for the other services, since both draw before either has bound a port."""
    ports = USUAL_PORTS
    if text := os.environ.get(PORTS_VARIABLE):
        found = re.fullmatch(r"\s*([0-9]{1,5})\s*-\s*([0-9]{1,5})\s*", text)
        if not found or not 0 < int(found[1]) < int(found[2]) < 2**16:
            raise ValueError(f"{PORTS_VARIABLE} is {text!r}; give a first and a last port, as in 20000-20999")
        ports = range(int(found[1]), int(found[2]) + 1)
    return ports[: len(ports) // 2], ports[len(ports) // 2 :]
