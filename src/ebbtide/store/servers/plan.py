"""Lays out a three-member etcd and a Garage of three nodes or more: their settings, secrets and certificates."""

import contextlib
import itertools
import random
import re
import secrets
import socket
import sys
from collections.abc import Collection, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Any, Literal, TypeVar

import msgspec
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from msgspec import Struct, structs

from ebbtide.base.port_range import port_ranges
from ebbtide.store import disk
from ebbtide.store.blobs import S3Spec
from ebbtide.store.records import EtcdSpec
from ebbtide.store.servers.launcher import write_certificates
from ebbtide.store.servers.settings import (
    MEMBERS,
    SOCKETS_RECORDED,
    EtcdSettings,
    GarageSettings,
    MemberSettings,
    Peer,
    why_hosts_are_unfit,
)
from ebbtide.transport.authority import Authority
from ebbtide.transport.identity import CONTROLLER, Identity
from ebbtide.transport.sockets import listen_address

_PLAN = "stores.json"
_AUTHORITY = "stores-authority.json"  # the stores have their own, so that no job's certificate can open one
PORTS_PER_HOST = 6
LOOPBACK = ("127.0.0.1",) * MEMBERS

S = TypeVar("S", bound=MemberSettings)


@dataclass(frozen=True)
class Member:
    """Where one planned member lives, and the command that runs its launcher."""

    name: str
    host: str
    launcher_url: str
    settings: Path  # its folder is all that the member's host needs
    data: Path

    @property
    def command(self) -> list[str]:
        return [sys.executable, "-m", f"ebbtide.store.servers.{self.name.partition('-')[0]}", str(self.settings)]


@dataclass(frozen=True)
class Stores:
    """A planned deployment: how a controller connects to the two stores, and their members."""

    records: EtcdSpec
    blobs: S3Spec
    members: list[Member]
    identity: Identity  # the controller's, which also lets it ask the launchers for their status


class _Plan(Struct, frozen=True):
    format: Literal[1]
    etcd: list[Peer]
    garage: list[Peer]
    blobs: S3Spec
    identity: Identity
    former_ports: list[list[int]] = []  # before each change of the first port; etcd may never have run since


def plan_stores(
    directory: Path, hosts: Sequence[str] = LOOPBACK, first_port: int | None = None, programs: Path | None = None
) -> Stores:
    """Write a folder for each member, or return the plan that `directory` already holds.

    The first three hosts run etcd, and all run Garage. Hosts that follow those of an existing plan are added to it.
    Host i uses the six ports from `first_port + 6 * i`. Without a first port, ports that are free here are chosen.
    """
    directory = directory.absolute()
    check_hosts(hosts, first_port)
    path = directory / _PLAN
    if not path.exists():
        disk.make_folder(directory)
        plan = _write_members(directory, hosts, first_port or _free_ports(len(hosts)), programs)
        disk.replace(path, msgspec.json.encode(plan))  # last, so that an interrupted plan is made afresh
    plan = _read_plan(directory)
    planned = [peer.host for peer in plan.garage]
    if planned != list(hosts[: len(planned)]) or first_port not in (None, plan.etcd[0].client_port):
        raise ValueError(
            f"the stores in {directory} were planned for hosts {planned} and first port {plan.etcd[0].client_port}; "
            "keep to those, or use another directory for new, empty stores"
        )
    if len(hosts) > len(planned):
        plan = _add_nodes(directory, plan, hosts, first_port or _free_ports(len(hosts), planned_ports(directory)))
        disk.replace(path, msgspec.json.encode(plan))
    ca, certificate, key = map(str, write_certificates(directory / "client", plan.identity))
    members = [
        Member(peer.name, peer.host, peer.launcher_url, folder / "settings.json", folder / "data")
        for peer in plan.etcd + plan.garage
        for folder in [directory / peer.name]
    ]
    return Stores(
        EtcdSpec([peer.client_url for peer in plan.etcd], ca, certificate, key), plan.blobs, members, plan.identity
    )


def planned_hosts(directory: Path) -> list[str] | None:
    return [peer.host for peer in _read_plan(directory).garage] if (directory / _PLAN).exists() else None


def planned_ports(directory: Path) -> list[int]:
    plan = _read_plan(directory)
    return [port for peer in plan.etcd + plan.garage for port in peer.ports]


def check_may_add_hosts(directory: Path) -> None:
    """Up to 0.5.0 the authority's key was not kept, so all members need new certificates before one can be added."""
    plan = _read_plan(directory)
    for peer in [] if (directory / _AUTHORITY).exists() else plan.etcd + plan.garage:
        with contextlib.suppress(OSError), socket.create_connection((peer.host, peer.launcher_port), timeout=3):
            raise ValueError(
                "an earlier release made these stores, so the first added host renews their certificates. "
                f"Stop the whole cluster for that; {peer.name} still runs"
            )


def replace_ports(directory: Path, taken: Collection[int], first_port: int | None = None) -> None:
    """Gives new ports to stores whose members are all on this host, and all stopped: all from `first_port`, if given.

    etcd keeps its members' peer ports in its data, and only a quorum can change one. So such members also get Unix
    sockets. Until etcd has recorded those, only one of the three ports may move. See journal/bugs/store-port-taken.md.
    """
    plan = _read_plan(directory)
    new = _new_ports(plan, planned_ports(directory), taken, first_port)
    members = [_read_settings(directory, peer, EtcdSettings) for peer in plan.etcd if (directory / peer.name).exists()]
    disks = [directory / member.me.name / member.data for member in members]
    lacks_sockets = any((data / "member").exists() and not (data / SOCKETS_RECORDED).exists() for data in disks)
    if lacks_sockets and len(stuck := [peer.peer_port for peer in plan.etcd if peer.peer_port in new]) > 1:
        raise ValueError(
            f"etcd can give up only one of the ports {stuck} until it has run under this release; "
            "end any programs that have them, and start it once where it was"
        )
    for member in members:
        if not member.has_socket:
            _write_settings(directory, structs.replace(member, has_socket=True))

    def moved(peers: list[Peer]) -> list[Peer]:
        return [Peer(peer.name, peer.host, *(new.get(port, port) for port in peer.ports)) for peer in peers]

    # The plan goes first, and members follow it even if nothing is taken now, so an interrupted call is made good.
    plan = structs.replace(plan, etcd=moved(plan.etcd), garage=moved(plan.garage))
    if new:
        plan = structs.replace(plan, former_ports=plan.former_ports + [planned_ports(directory)] * bool(first_port))
        blobs = structs.replace(plan.blobs, endpoints=[peer.client_url for peer in plan.garage])
        disk.replace(directory / _PLAN, msgspec.json.encode(structs.replace(plan, blobs=blobs)))
    for peers, kind in (plan.etcd, EtcdSettings), (plan.garage, GarageSettings):
        for path in filter(Path.exists, (directory / peer.name / "settings.json" for peer in peers)):
            stored: MemberSettings = msgspec.json.decode(path.read_bytes(), type=kind)
            if list(stored.peers) != peers:
                _write_settings(directory, structs.replace(stored, peers=tuple(peers)))


def _new_ports(plan: _Plan, planned: list[int], taken: Collection[int], first_port: int | None) -> dict[int, int]:
    if first_port is None:
        return dict(zip(taken, itertools.count(_free_ports(len(plan.garage), planned)))) if taken else {}
    hosts = [peer.host for peer in plan.garage]
    peers = _peers("etcd", hosts[:MEMBERS], first_port) + _peers("garage", hosts, first_port)
    wanted = [port for peer in peers for port in peer.ports]
    for before in (planned, *plan.former_ports) if wanted != planned else ():
        # A member would be sent another's messages, until etcd has recorded the move.
        if common := {old for old, port in zip(before, wanted, strict=False) if old != port} & {*wanted}:
            raise ValueError(f"the port {min(common)} has had another use in the stores; move `first_port` further")
    return {old: port for old, port in zip(planned, wanted, strict=True) if old != port}


def _read_plan(directory: Path) -> _Plan:
    return msgspec.json.decode((directory / _PLAN).read_bytes(), type=_Plan)


def _read_settings(directory: Path, peer: Peer, kind: type[S]) -> S:
    return msgspec.json.decode((directory / peer.name / "settings.json").read_bytes(), type=kind)


def _write_settings(directory: Path, member: MemberSettings) -> None:
    member = structs.replace(member, format=2)
    disk.make_folder(directory / member.me.name)
    disk.replace(directory / member.me.name / "settings.json", msgspec.json.format(msgspec.json.encode(member)))


def _peers(kind: str, hosts: Sequence[str], first_port: int) -> list[Peer]:
    ports = itertools.count(first_port + (3 if kind == "garage" else 0), PORTS_PER_HOST)
    places = enumerate(zip(hosts, ports, strict=False))
    return [Peer(f"{kind}-{index}", host, port, port + 1, port + 2) for index, (host, port) in places]


def _own_settings(authority: Authority, peers: Sequence[Peer], index: int) -> dict[str, Any]:
    me = peers[index]
    identity = authority.issue(me.name, [me.host])
    return {"index": index, "peers": tuple(peers), "identity": identity, "listen": listen_address(me.host)}


def _node_seed(authority: Authority, node: Peer) -> str:
    return authority.secret_for(f"node-key-of-{node.name}")


def _node_ids(authority: Authority, nodes: Sequence[Peer]) -> tuple[str, ...]:
    keys = (Ed25519PrivateKey.from_private_bytes(bytes.fromhex(_node_seed(authority, node))) for node in nodes)
    return tuple(key.public_key().public_bytes_raw().hex() for key in keys)


def _write_members(directory: Path, hosts: Sequence[str], first_port: int, programs: Path | None) -> _Plan:
    authority = Authority.create()
    common: dict[str, Any] = {"cluster": secrets.token_hex(16), "programs": programs and str(programs.absolute())}
    etcd, garage = _peers("etcd", hosts[:MEMBERS], first_port), _peers("garage", hosts, first_port)
    rpc_secret = secrets.token_hex(32)
    endpoints = [peer.client_url for peer in garage]
    blobs = S3Spec(endpoints, "ebbtide", f"GK{secrets.token_hex(12)}", secrets.token_hex(32), ca_pem=authority.ca_pem)
    members: list[MemberSettings] = [
        EtcdSettings(**common, **_own_settings(authority, etcd, index)) for index in range(MEMBERS)
    ]
    members += [
        GarageSettings(
            **common,
            **_own_settings(authority, garage, index),
            node_ids=_node_ids(authority, garage),
            node_seed=_node_seed(authority, node),
            rpc_secret=rpc_secret,
            bucket=blobs.bucket,
            access_key=blobs.access_key,
            secret_key=blobs.secret_key,
        )
        for index, node in enumerate(garage)
    ]
    for member in members:
        folder = directory / member.me.name
        if (folder / member.data).exists():
            raise ValueError(f"{folder} holds a store's data, but {directory}/stores.json is gone; restore that file")
        _write_settings(directory, member)
    disk.replace(directory / _AUTHORITY, authority.dump())
    return _Plan(1, etcd, garage, blobs, authority.issue(CONTROLLER))


def _add_nodes(directory: Path, plan: _Plan, hosts: Sequence[str], first_port: int) -> _Plan:
    """Writes the new nodes' settings, and tells the others of them. It can be repeated until the plan is stored."""
    if not (directory / _AUTHORITY).exists():
        check_may_add_hosts(directory)
        disk.replace(directory / _AUTHORITY, Authority.create().dump())
    authority = Authority.load(directory / _AUTHORITY)
    added = _peers("garage", hosts, first_port)[len(plan.garage) :]
    garage = plan.garage + added
    nodes = [_read_settings(directory, peer, GarageSettings) for peer in plan.garage]
    for index, node in enumerate(added, len(nodes)):
        own = _own_settings(authority, garage, index)
        nodes.append(structs.replace(nodes[0], **own, node_seed=_node_seed(authority, node), data="data"))
    node_ids = nodes[0].node_ids[: len(plan.garage)] + _node_ids(authority, added)
    members: list[MemberSettings] = [structs.replace(node, peers=tuple(garage), node_ids=node_ids) for node in nodes]
    members += [_read_settings(directory, peer, EtcdSettings) for peer in plan.etcd]
    for member in members:  # an authority issues the same bytes each time
        _write_settings(directory, structs.replace(member, identity=authority.issue(member.me.name, [member.me.host])))
    blobs = structs.replace(plan.blobs, endpoints=[peer.client_url for peer in garage], ca_pem=authority.ca_pem)
    return _Plan(1, plan.etcd, garage, blobs, authority.issue(CONTROLLER), plan.former_ports)


def check_hosts(hosts: Sequence[str], first_port: int | None) -> None:
    if reason := why_hosts_are_unfit(hosts):
        raise ValueError(f"the list of store hosts {reason}")
    for host in hosts:
        if not re.fullmatch(r"[A-Za-z0-9][A-Za-z0-9.-]{0,252}|[0-9a-fA-F]*:[0-9a-fA-F]*:[0-9a-fA-F:]*", host):
            raise ValueError(f"bad store host {host!r}: expected a name or an IP address, without a port")
    if first_port is not None and not 0 < first_port <= 65536 - len(hosts) * PORTS_PER_HOST:
        raise ValueError(f"bad first port {first_port}: the stores need {len(hosts) * PORTS_PER_HOST} ports from there")


def _free_ports(hosts: int, planned: Collection[int] = ()) -> int:
    """The first of enough ports in a row. The `planned` ones look free while their members are stopped."""
    (ports, _), count = port_ranges(), hosts * PORTS_PER_HOST
    firsts = [first for first in ports[:-count:count] if not any(0 <= port - first < count for port in planned)]
    for first in random.SystemRandom().sample(firsts, len(firsts)):
        with contextlib.suppress(OSError), contextlib.ExitStack() as held:
            for port in range(first, first + count):
                held.enter_context(socket.socket()).bind(("", port))
            return first
    raise OSError(f"found no {count} free ports in a row; choose a first port")
