"""Which nodes hold what, from Garage's own file, since its API does not tell. It does no I/O.

Garage splits all hashes into 256 partitions by their first byte, and each version of the layout gives every partition
to three nodes. A block goes by its own hash, an object's list of blocks by the id of the object's version, and the
object's row by the id of its bucket. So three nodes hold the rows of all objects, however many hold their data.
"""

import msgspec
from msgspec import Struct

COPIES = 3
_PARTITIONS = 256
_TAG = b"G010lh"  # Garage 2 puts this before the MessagePack


class Version(Struct, frozen=True):
    """One assignment of partitions to nodes."""

    number: int = msgspec.field(name="version")
    nodes: list[bytes] = msgspec.field(name="node_id_vec")
    assignment: bytes = msgspec.field(name="ring_assignment_data")  # for each partition, three indexes into `nodes`

    def holders(self, position: bytes) -> set[str]:
        """The ids of the nodes that hold whatever goes by this hash or id."""
        start = position[0] * COPIES
        return {self.nodes[index].hex() for index in self.assignment[start : start + COPIES]}

    def share(self, node_id: str) -> float:
        """The fraction of all data of which this node has a copy."""
        return self.assignment.count(self.nodes.index(bytes.fromhex(node_id))) / _PARTITIONS


class Layout(Struct, frozen=True):
    """The versions that one node knows, oldest first."""

    active: list[Version] = msgspec.field(name="versions")  # two while rows move, and a write then goes to both
    retired: list[Version] = msgspec.field(name="old_versions")

    @property
    def newest(self) -> Version:
        return self.active[-1]

    def has_held_since(self, number: int, node_id: str, position: bytes) -> bool:
        """Whether the node is among the holders in that version and in each later one."""
        held = {one.number for one in self.retired + self.active if node_id in one.holders(position)}
        return held.issuperset(range(number, max(number, self.newest.number) + 1))


NO_LAYOUT = Layout([Version(0, [], b"")], [])


def parse(contents: bytes) -> Layout | None:
    """None for a file that is cut short. Garage rewrites it in place."""
    try:
        return msgspec.msgpack.decode(contents.removeprefix(_TAG), type=Layout)
    except msgspec.DecodeError:
        return None
