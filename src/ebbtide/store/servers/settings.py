"""The settings of a store member's launcher. Relative paths start at the folder of the settings file."""

from collections.abc import Sequence
from typing import Annotated, Literal

from msgspec import Meta, Struct

from ebbtide.transport.identity import Identity
from ebbtide.transport.sockets import join_address

MEMBERS = 3  # of etcd, and the fewest of Garage
SOCKETS_RECORDED = "sockets-recorded"  # in an etcd member's data folder, once etcd's list of members has the sockets
MOST_HOSTS = 64  # Garage has 768 copies of partitions to hand out, so more nodes would get uneven shares


def why_hosts_are_unfit(hosts: Sequence[str]) -> str | None:
    if not MEMBERS <= len(hosts) <= MOST_HOSTS:
        return f"must name {MEMBERS} hosts or more, up to {MOST_HOSTS}, not {len(hosts)}"
    if len(hosts) > MEMBERS and 1 < len(set(hosts)) < len(hosts):  # a trial may have all on one host
        return f"must name {max(hosts, key=hosts.count)} only once, or it would hold two copies of some objects"
    return None


class Peer(Struct, frozen=True):
    """The name and addresses of one of a store's members."""

    name: str
    host: str
    client_port: int  # where etcd serves the controller, or Garage serves S3
    peer_port: int  # between the servers
    launcher_port: int  # between their launchers

    @property
    def ports(self) -> tuple[int, int, int]:
        return self.client_port, self.peer_port, self.launcher_port

    def address(self, port: int) -> str:
        return join_address(self.host, port)

    @property
    def client_url(self) -> str:
        return f"https://{self.address(self.client_port)}"

    @property
    def peer_url(self) -> str:
        return f"https://{self.address(self.peer_port)}"

    @property
    def launcher_url(self) -> str:
        return f"https://{self.address(self.launcher_port)}"


class MemberSettings(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """The settings that etcd and Garage members have in common."""

    format: Literal[1, 2] = 2
    cluster: str  # random; written on each disk, so that another cluster's is never taken for ours
    index: Annotated[int, Meta(ge=0)]
    peers: Annotated[tuple[Peer, ...], Meta(min_length=MEMBERS)]  # this member included
    identity: Identity
    listen: str  # the address to bind
    data: str = "data"
    programs: str | None = None  # the folder of the server's binary; otherwise $EBBTIDE_SERVERS, then PATH

    @property
    def me(self) -> Peer:
        return self.peers[self.index]

    @property
    def others(self) -> list[Peer]:
        return [peer for peer in self.peers if peer != self.me]


class EtcdSettings(MemberSettings, frozen=True, kw_only=True):
    """The settings of one etcd member."""

    election_s: float = 1.0
    keep_history_s: int = 60  # etcd compacts this often, so it holds up to twice as much
    defragment_above_bytes: int = 64 << 20  # of free space in the file, once that is also half of it
    quota_bytes: int = 8 << 30
    has_socket: bool = False  # the members' folders lie side by side, so they can also talk through Unix sockets


class GarageSettings(MemberSettings, frozen=True, kw_only=True):
    """The settings of one Garage node."""

    node_ids: tuple[str, ...]  # public keys, in hex
    node_seed: str  # this node's private key, so that it is the same node on any disk
    rpc_secret: str
    bucket: str
    access_key: str
    secret_key: str
    # A request that picks a silent node waits this long before it tries the other. Raise it on a slow network.
    rpc_timeout_s: float = 5.0


class MemberStatus(Struct, frozen=True):
    """Whether a member is serving, and if not what it waits for, as its launcher reports it."""

    ready: bool
    detail: str
    warning: str | None = None  # what the operator must fix, such as a full disk
    progress: int = 0  # rises for as long as it is catching up
    answers: bool = False  # it is not ready, but already gives right answers

    @property
    def needs_operator(self) -> bool:
        return self.detail.partition(":")[0] == "stopped"
