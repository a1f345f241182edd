"""What a store member is told. Relative paths start at the folder of the settings file."""

from typing import Literal

from msgspec import Struct

from ebbtide.net.identity import Identity
from ebbtide.net.sockets import join_address

MEMBERS = 3


class Peer(Struct, frozen=True):
    name: str
    host: str
    client_port: int  # the controller's for etcd; everyone's S3 port for Garage
    peer_port: int  # between the servers
    launcher_port: int  # between their launchers

    def address(self, port: int) -> str:
        return join_address(self.host, port)

    @property
    def client_url(self) -> str:
        return f"https://{self.address(self.client_port)}"

    @property
    def launcher_url(self) -> str:
        return f"https://{self.address(self.launcher_port)}"


class MemberSettings(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    format: Literal[1] = 1
    cluster: str  # random; written on each disk, so that another cluster's is never taken for ours
    index: Literal[0, 1, 2]
    peers: tuple[Peer, Peer, Peer]  # this member included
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
    election_s: float = 1.0
    keep_history_s: int = 60  # etcd compacts this often, so it holds up to twice as much
    defragment_above_bytes: int = 64 << 20  # of free space in the file, once that is also half of it
    quota_bytes: int = 8 << 30


class GarageSettings(MemberSettings, frozen=True, kw_only=True):
    node_ids: tuple[str, str, str]  # public keys, in hex
    node_seed: str  # this node's private key, so that it is the same node on any disk
    rpc_secret: str
    bucket: str
    access_key: str
    secret_key: str
    # A request that picks a silent node waits this long before it tries the other. Raise it on a slow network.
    rpc_timeout_s: float = 5.0


class Standing(Struct, frozen=True):
    """How a member is doing, as its launcher tells it."""

    ready: bool
    detail: str
    warning: str | None = None  # what the operator must mend, such as a full disk
