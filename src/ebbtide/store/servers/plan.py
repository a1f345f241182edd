"""Lays out a three-member etcd and a three-node Garage: their settings, secrets and certificates."""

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
from typing import Any, Literal

import msgspec
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from msgspec import Struct, structs

from ebbtide.store import disk
from ebbtide.store.blobs import S3Spec
from ebbtide.store.records import EtcdSpec
from ebbtide.store.servers.launcher import write_certificates
from ebbtide.store.servers.settings import MEMBERS, EtcdSettings, GarageSettings, MemberSettings, Peer
from ebbtide.transport.authority import Authority
from ebbtide.transport.identity import CONTROLLER, Identity
from ebbtide.transport.sockets import listen_address

_PLAN = "stores.json"
PORTS_PER_HOST = 6
LOOPBACK = ("127.0.0.1",) * MEMBERS
# Below the range that Linux uses for outgoing connections, which could take a port while its member is down.
FREE_PORTS = range(10_000, 21_000)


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
    """A planned deployment: how a controller connects to the two stores, and their six members."""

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


def plan_stores(
    directory: Path, hosts: Sequence[str] = LOOPBACK, first_port: int | None = None, programs: Path | None = None
) -> Stores:
    """Write a folder for each member, or return the plan that `directory` already holds.

    Host i uses the six ports from `first_port + 6 * i`. Without a first port, ports that are free here are chosen.
    """
    directory = directory.absolute()
    _check(hosts, first_port)
    path = directory / _PLAN
    if not path.exists():
        disk.make_folder(directory)
        plan = _write_members(directory, hosts, first_port or _free_ports(), programs)
        disk.replace(path, msgspec.json.encode(plan))  # last, so that an interrupted plan is made afresh
    plan = msgspec.json.decode(path.read_bytes(), type=_Plan)
    planned = [peer.host for peer in plan.etcd]
    if planned != list(hosts) or first_port not in (None, plan.etcd[0].client_port):
        raise ValueError(
            f"the stores in {directory} were planned for hosts {planned} and first port {plan.etcd[0].client_port}; "
            "keep to those, or use another directory for new, empty stores"
        )
    ca, certificate, key = map(str, write_certificates(directory / "client", plan.identity))
    members = [
        Member(peer.name, peer.host, peer.launcher_url, folder / "settings.json", folder / "data")
        for peer in plan.etcd + plan.garage
        for folder in [directory / peer.name]
    ]
    return Stores(
        EtcdSpec([peer.client_url for peer in plan.etcd], ca, certificate, key), plan.blobs, members, plan.identity
    )


def planned_ports(directory: Path) -> list[int]:
    plan = msgspec.json.decode((directory / _PLAN).read_bytes(), type=_Plan)
    return [port for peer in plan.etcd + plan.garage for port in peer.ports]


def replace_ports(directory: Path, taken: Collection[int]) -> None:
    """Gives new ports to stores whose members are all on this host, and all stopped.

    etcd keeps its members' peer ports in its data, and only a quorum can change one. Two members can talk if either can
    dial the other, so one of those three ports may move at a time. See journal/bugs/store-port-taken.md.
    """
    plan = msgspec.json.decode((directory / _PLAN).read_bytes(), type=_Plan)
    if len(stuck := [peer.peer_port for peer in plan.etcd if peer.peer_port in taken]) > 1:
        raise ValueError(
            f"other programs have the ports {stuck}, of which etcd can give up only one; end those programs"
        )
    new = dict(zip(taken, itertools.count(_free_ports()))) if taken else {}

    def moved(peers: list[Peer]) -> list[Peer]:
        return [Peer(peer.name, peer.host, *(new.get(port, port) for port in peer.ports)) for peer in peers]

    # The plan goes first, and members follow it even if nothing is taken now, so an interrupted call is made good.
    plan = structs.replace(plan, etcd=moved(plan.etcd), garage=moved(plan.garage))
    if new:
        blobs = structs.replace(plan.blobs, endpoints=[peer.client_url for peer in plan.garage])
        disk.replace(directory / _PLAN, msgspec.json.encode(structs.replace(plan, blobs=blobs)))
    for peers, kind in (plan.etcd, EtcdSettings), (plan.garage, GarageSettings):
        for path in filter(Path.exists, (directory / peer.name / "settings.json" for peer in peers)):
            member: MemberSettings = msgspec.json.decode(path.read_bytes(), type=kind)
            if list(member.peers) != peers:
                _write_settings(path.parent, structs.replace(member, peers=tuple(peers)))


def _write_settings(folder: Path, member: MemberSettings) -> None:
    disk.replace(folder / "settings.json", msgspec.json.format(msgspec.json.encode(member)))


def _write_members(directory: Path, hosts: Sequence[str], first_port: int, programs: Path | None) -> _Plan:
    # The stores have their own certificate authority, whose key is not kept, so no job's certificate can open one.
    authority = Authority.create()
    cluster = secrets.token_hex(16)

    def peers(kind: str, offset: int) -> list[Peer]:
        ports = [first_port + PORTS_PER_HOST * index + offset for index in range(MEMBERS)]
        return [Peer(f"{kind}-{i}", hosts[i], port, port + 1, port + 2) for i, port in enumerate(ports)]

    def common(group: list[Peer], index: int) -> dict[str, Any]:
        me = group[index]
        return {
            "cluster": cluster,
            "index": index,
            "peers": tuple(group),
            "identity": authority.issue(me.name, [me.host]),
            "listen": listen_address(me.host),
            "programs": programs and str(programs.absolute()),
        }

    etcd, garage = peers("etcd", 0), peers("garage", 3)
    node_keys = [Ed25519PrivateKey.generate() for _ in garage]
    first_id, second_id, third_id = (key.public_key().public_bytes_raw().hex() for key in node_keys)
    rpc_secret = secrets.token_hex(32)
    endpoints = [peer.client_url for peer in garage]
    blobs = S3Spec(endpoints, "ebbtide", f"GK{secrets.token_hex(12)}", secrets.token_hex(32), ca_pem=authority.ca_pem)
    members: list[MemberSettings] = [EtcdSettings(**common(etcd, index)) for index in range(MEMBERS)]
    members += [
        GarageSettings(
            **common(garage, index),
            node_ids=(first_id, second_id, third_id),
            node_seed=node_keys[index].private_bytes_raw().hex(),
            rpc_secret=rpc_secret,
            bucket=blobs.bucket,
            access_key=blobs.access_key,
            secret_key=blobs.secret_key,
        )
        for index in range(MEMBERS)
    ]
    for member in members:
        folder = directory / member.me.name
        if (folder / member.data).exists():
            raise ValueError(f"{folder} holds a store's data, but {directory}/stores.json is gone; restore that file")
        disk.make_folder(folder)
        _write_settings(folder, member)
    return _Plan(1, etcd, garage, blobs, authority.issue(CONTROLLER))


def _check(hosts: Sequence[str], first_port: int | None) -> None:
    if len(hosts) != MEMBERS:
        raise ValueError(f"the stores need exactly {MEMBERS} hosts (they may repeat); got {list(hosts)}")
    for host in hosts:
        if not re.fullmatch(r"[A-Za-z0-9][A-Za-z0-9.-]{0,252}|[0-9a-fA-F]*:[0-9a-fA-F]*:[0-9a-fA-F:]*", host):
            raise ValueError(f"bad store host {host!r}: expected a name or an IP address, without a port")
    if first_port is not None and not 0 < first_port <= 65536 - MEMBERS * PORTS_PER_HOST:
        raise ValueError(f"bad first port {first_port}: the stores need {MEMBERS * PORTS_PER_HOST} ports from there")


def _free_ports() -> int:
    count = MEMBERS * PORTS_PER_HOST
    firsts = FREE_PORTS[:-count:count]
    for first in random.SystemRandom().sample(firsts, len(firsts)):
        with contextlib.suppress(OSError), contextlib.ExitStack() as held:
            for port in range(first, first + count):
                held.enter_context(socket.socket()).bind(("", port))
            return first
    raise OSError(f"found no {count} free ports in a row; choose a first port")
