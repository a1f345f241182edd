"""Runs one etcd member under the rules of `admission`, and keeps its file small.

Compaction frees pages inside the file, and only defragmenting gives them back. Before 3.4.38, 3.5.23 and 3.6.5, etcd
can corrupt the file if a snapshot arrives from the leader while it defragments, and nothing can hold a snapshot back.
So a member is defragmented only while it is stopped, and stops only while the other two serve.
"""

import asyncio
import contextlib
import logging
import random
import time
from collections.abc import Awaitable, Callable, Mapping
from pathlib import Path
from typing import Any, TypeVar

import msgspec
import xxhash

from ebbtide.base.diskspace import lacks_room
from ebbtide.store import disk, etcd_gateway
from ebbtide.store.etcd_gateway import Range, Status
from ebbtide.store.records import RecordsError
from ebbtide.store.servers.etcd import admission, wal
from ebbtide.store.servers.etcd.admission import MemberReport, Start, Wait
from ebbtide.store.servers.launcher import Launcher, copy_to_log
from ebbtide.store.servers.programs import find_etcd
from ebbtide.store.servers.settings import SOCKETS_RECORDED, EtcdSettings, MemberStatus, Peer
from ebbtide.transport.sockets import join_address

POLL_S = 0.1
CALL_S = 3.0
COMPARE_EVERY_S = 600.0  # this member's keys with the others'
COMPARE_AGAIN_S = 3.0  # if one of them did not answer
WASTEFUL_COMPACTIONS = 2  # a file's use swings with each compaction, so it must stay half empty for this many
_LOG_AT_STOP = "member/segments"  # the names of the log's files, while etcd does not run

T = TypeVar("T")
log = logging.getLogger(__name__)


class EtcdMember(Launcher[EtcdSettings]):
    """Runs one member of Ebbtide's etcd, and starts it only when an empty or old disk cannot cost a confirmed write."""

    program = "etcd"
    room_to_start_bytes = 160 << 20  # etcd allocates its log 64 MB at a time, one segment ahead
    _defragment_due = False
    _is_damaged = False  # its keys differ from those on which the other two agree
    _running = False
    _answering = False  # until it has been in a quorum, etcd leaves its clients hanging

    def __init__(self, settings: EtcdSettings, folder: Path, accept_loss: bool) -> None:
        super().__init__(settings, folder, accept_loss)
        self._etcd = find_etcd(self.programs)
        log.info("%s", self._etcd.warning or f"running {self._etcd.server}")

    def warning(self) -> str | None:
        return super().warning() or self._etcd.warning

    def peer_routes(self) -> Mapping[str, Callable[..., Awaitable[Any]]]:
        return {"report": self._report, "digest": self._digest}

    async def run_server_once(self) -> None:
        await self._refuse_mixed_logs()
        founded = await self._admission()
        self._link_sockets()
        self._running = True
        if (self.data / _LOG_AT_STOP).exists():
            (self.data / _LOG_AT_STOP).unlink()
            disk.sync((self.data / _LOG_AT_STOP).parent)
        try:
            await self.supervise([self._etcd.server, *self._arguments(founded)], {}, copy_to_log, self._monitor)
        finally:
            self._running = self._answering = False
            with contextlib.suppress(OSError):  # the disk is empty, or full
                disk.replace(self.data / _LOG_AT_STOP, " ".join(self._segments()).encode())
        if self._defragment_due:
            self._defragment_due = False
            await self.supervise([self._etcd.defragmenter, "defrag", f"--data-dir={self.data}"], {}, copy_to_log)

    def _segments(self) -> set[str]:
        return {path.name for path in self.data.glob("member/wal/*.wal")}

    async def _refuse_mixed_logs(self) -> None:
        """A backup that is copied over other data leaves that data's later segments, which etcd would replay."""
        listed = self.data / _LOG_AT_STOP
        while listed.exists() and (others := self._segments() - set(listed.read_text("ascii", "replace").split())):
            self.set_status(
                f"stopped: {self.data} holds a backup, and {min(others)} of another time. Copy it into an empty folder"
            )
            await asyncio.sleep(POLL_S)

    async def _report(self) -> MemberReport:
        leads = False
        if self._answering:
            with contextlib.suppress(RecordsError):
                leads = (await self._status(self.settings.me)).leads
        position = await asyncio.to_thread(wal.last_position, self.data / "member/wal")
        return MemberReport(position, self._running, leads, self.has_served)

    async def _admission(self) -> bool:
        """Waits until this member may start. Returns whether the cluster exists already."""
        me, others = self.settings.me, self.settings.others
        while True:
            theirs = [self.ask(peer, "report", MemberReport, 10 * CALL_S) for peer in others]
            found = await asyncio.gather(self._report(), *theirs)
            reports = {peer.name: report for peer, report in zip([me, *others], found, strict=True)}
            decision = (
                admission.decide_accepting_loss(reports) if self.accept_loss else admission.decide(me.name, reports)
            )
            if isinstance(decision, Start):
                self.set_status(f"starting: {decision.reason}")
                return admission.has_log(reports)
            if isinstance(decision, Wait):
                self.set_status(decision.reason)
            elif await self._catch_up_others():
                self.set_status("starting: both other members hold every confirmed write")
                if self.disk_seems_unusable or self._is_damaged:
                    self.set_aside(self.data / "member")
                    self._is_damaged = False
                return True
            await asyncio.sleep(POLL_S)

    async def _catch_up_others(self) -> bool:
        """Proves that both other members hold every confirmed write, by moving the Raft leadership between them.

        Both must then serve a linearizable read in the new Raft term. While this member is stopped, that term's first
        entry can commit only on both of them, and it follows everything that this member ever acknowledged. A new
        leader also assumes nothing about this member's log, whereas the old one would trust its earlier
        acknowledgements.
        """
        others = self.settings.others
        self.set_status(f"waiting for {others[0].name} and {others[1].name} to agree on everything")
        try:
            before = await asyncio.gather(*map(self._status, others))
            for leader, status, follower in zip(others, before, reversed(before), strict=True):
                if status.leads:
                    await self._call(
                        leader, "maintenance/transfer-leadership", {"targetID": str(follower.header.member_id)}, dict
                    )
                    after = await asyncio.gather(*map(self._read, others))
                    return all(read.header.raft_term > status.raft_term for read in after)
        except RecordsError as error:
            log.debug("%s", error)
        return False

    async def _monitor(self) -> None:
        """Keeps the member's status current. Returns when the server should stop, to be defragmented or rebuilt."""
        began = lean_at = time.monotonic()
        compare_at = began
        while True:
            try:
                await self._read(self.settings.me)
                self._answering, self.failed_starts = True, 0
                if time.monotonic() >= compare_at:
                    await self._record_moved_ports()
                    differs = await self._differs_from_both_others()
                    compare_at = time.monotonic() + (COMPARE_AGAIN_S if differs is None else COMPARE_EVERY_S)
                    if differs:
                        self._is_damaged = True
                        return
                self.note_serving()
                status, now = await self._status(self.settings.me), time.monotonic()
                if status.db_size - status.db_size_in_use <= max(
                    self.settings.defragment_above_bytes, status.db_size // 2
                ):
                    lean_at = now
                # A full store takes no writes, and without them its count of free pages is stale.
                full = not await self._lift_alarm(status) and now - began > self.settings.keep_history_s
                wasteful = now - lean_at > WASTEFUL_COMPACTIONS * self.settings.keep_history_s
                if (full or wasteful) and await self._take_turn_to_stop(status):
                    self._defragment_due = True
                    return
                await asyncio.sleep(random.uniform(0.5, 1.5))  # so that two members seldom want a turn at once
            except RecordsError:
                self.set_status("running, and waiting to catch up with a quorum")
                await asyncio.sleep(POLL_S)

    async def _record_moved_ports(self) -> None:
        """Brings etcd's own list of its members up to the settings, in which `up` may have replaced a port."""
        me, urls = self.settings.me, {peer.name: self._peer_urls(peer) for peer in self.settings.peers}
        for member in (await self._call(me, "cluster/member/list", {}, dict))["members"]:
            if (wanted := urls.get(member.get("name"))) and wanted != member["peerURLs"]:
                await self._call(me, "cluster/member/update", {"ID": member["ID"], "peerURLs": wanted}, dict)
        if self.settings.has_socket and not (self.data / SOCKETS_RECORDED).exists():
            disk.replace(self.data / SOCKETS_RECORDED, b"")

    def _peer_urls(self, peer: Peer) -> list[str]:
        """Only a quorum can record a new port. Nobody can take a socket, so through those a quorum can always form."""
        return [peer.peer_url, *([f"unixs://{_socket_name(peer)}"] if self.settings.has_socket else [])]

    def _link_sockets(self) -> None:
        """etcd looks for every member's socket in its own working folder."""
        for peer in self.settings.others if self.settings.has_socket else ():
            if not (link := self.folder / _socket_name(peer)).is_symlink():
                link.symlink_to(Path("..", peer.name, link.name))

    async def _differs_from_both_others(self) -> bool | None:
        """Whether this member's file is damaged, or None if that cannot be told. etcd checks no value in its file."""
        others = self.settings.others
        try:
            revision = min(read.header.revision for read in await asyncio.gather(*map(self._read, others)))
            is_behind = (await self._read(self.settings.me)).header.revision < revision  # it has skipped a write
        except RecordsError:
            return None
        asked = [self.ask(peer, "digest", str, 10 * CALL_S, revision=str(revision)) for peer in others]
        ours, first, second = await asyncio.gather(self._digest(str(revision)), *asked)
        if not first or first != second or not (ours or is_behind):
            return None
        return ours != first

    async def _digest(self, revision: str) -> str:
        """Of all keys as they were at a revision, or empty if they cannot be read. 3.4's gateway cannot ask for one."""

        async def read(start: bytes, limit: int) -> Range:
            request = {"key": start, "range_end": b"\0", "limit": limit, "revision": revision}
            return await self._call(self.settings.me, "kv/range", request, Range)

        digest = xxhash.xxh3_128()
        try:
            async for page in etcd_gateway.read_pages(read, b"\0"):
                digest.update(b"".join(map(msgspec.msgpack.encode, page)))
        except RecordsError:
            return ""
        return digest.hexdigest()

    async def _lift_alarm(self, status: Status) -> bool:
        """Lets a store that had reached its quota take writes again. Returns False if our file is still too large."""
        if not any("NOSPACE" in error for error in status.errors):
            return True
        if status.db_size >= 0.75 * self.settings.quota_bytes:
            return False
        lift = {"action": "DEACTIVATE", "alarm": "NOSPACE", "memberID": str(status.header.member_id)}
        await self._call(self.settings.me, "maintenance/alarm", lift, dict)
        return True

    async def _take_turn_to_stop(self, status: Status) -> bool:
        """Whether this member may stop now.

        It marks itself as not ready before its last check of the others, so two members can never both decide to stop.
        """
        needed_bytes = status.db_size_in_use + self.room_to_start_bytes
        if not await self._others_serve() or await asyncio.to_thread(lacks_room, self.data, needed_bytes):
            return False
        self.set_status(f"stopping to defragment a file of {status.db_size} bytes")
        return await self._others_serve()

    async def _others_serve(self) -> bool:
        found = await asyncio.gather(
            *(self.ask(peer, "standing", MemberStatus, CALL_S) for peer in self.settings.others)
        )
        return all(status and status.ready for status in found)

    async def _status(self, peer: Peer) -> Status:
        return await self._call(peer, "maintenance/status", {}, Status)

    async def _read(self, peer: Peer) -> Range:
        """Linearizable, so it returns only once that member has applied everything committed."""
        return await self._call(peer, "kv/range", {"key": b"\0"}, Range)

    async def _call(self, peer: Peer, method: str, request: Mapping[str, Any], reply: type[T]) -> T:
        return await etcd_gateway.call(self.session, peer.client_url, method, request, reply, CALL_S)

    def _arguments(self, founded: bool) -> list[str]:
        settings, me = self.settings, self.settings.me
        ca, certificate, key = self.certificates
        _, *sockets = self._peer_urls(me)
        experimental = "experimental-" if self._etcd.version < (3, 6) else ""  # 3.7 dropped every such flag
        flags: dict[str, object] = {
            "name": me.name,
            "data-dir": self.data,
            "listen-client-urls": f"https://{join_address(settings.listen, me.client_port)}",
            "listen-peer-urls": ",".join([f"https://{join_address(settings.listen, me.peer_port)}", *sockets]),
            "advertise-client-urls": me.client_url,
            "initial-advertise-peer-urls": ",".join(self._peer_urls(me)),
            "initial-cluster": ",".join(f"{p.name}={url}" for p in settings.peers for url in self._peer_urls(p)),
            "initial-cluster-token": settings.cluster,
            "initial-cluster-state": "existing" if founded else "new",  # matters only on an empty disk
            "election-timeout": round(settings.election_s * 1000),
            "heartbeat-interval": round(settings.election_s * 100),
            "pre-vote": "true",  # a member that returns does not unseat the leader
            "auto-compaction-mode": "periodic",
            "auto-compaction-retention": f"{settings.keep_history_s}s",
            "snapshot-count": 10_000,  # entries kept in memory
            "quota-backend-bytes": settings.quota_bytes,
            # The certificate proves a member; the address that it dials from need not be the one named there.
            f"{experimental}peer-skip-client-san-verification": "true",
            "logger": "zap",
            "log-level": "error",
        }
        for side in ("", "peer-"):
            flags[f"{side}client-cert-auth"] = "true"
            flags |= {f"{side}trusted-ca-file": ca, f"{side}cert-file": certificate, f"{side}key-file": key}
        return [f"--{name}={value}" for name, value in flags.items()]


def _socket_name(peer: Peer) -> str:
    """etcd wants a host and a port, and checks the host against the member's certificate."""
    return f"{peer.name}:0"
