"""Runs one Garage node: sets the cluster up, repairs the node at every start, and reports its state to the others."""

import asyncio
import contextlib
import functools
import itertools
import logging
import os
import secrets
import shutil
import time
from collections.abc import Awaitable, Callable, Mapping
from pathlib import Path
from typing import Any

import msgspec
from aiohttp import web

from ebbtide.store import disk
from ebbtide.store.blobs import Space
from ebbtide.store.servers.garage import admin, disk_state, evidence
from ebbtide.store.servers.garage.admin import Admin, GarageError
from ebbtide.store.servers.garage.disconnect import disconnect
from ebbtide.store.servers.garage.disk_state import ObjectRow
from ebbtide.store.servers.garage.evidence import TABLES, Connections, DiskReport, NodeReport, NodeState, TableSync
from ebbtide.store.servers.garage.front import NoRoomError, S3Proxy
from ebbtide.store.servers.launcher import Launcher, copy_to_log
from ebbtide.store.servers.programs import find_garage
from ebbtide.store.servers.settings import GarageSettings, Peer
from ebbtide.transport.identity import server_context

POLL_S = 0.1
SILENT_S = 3.0  # after this long, this node's Garage or another node's launcher counts as paused
FLUSH_GRACE_S = 1.0
FLUSH_S = 20.0
PUSH_S = 3600.0
ABANDONED_UPLOAD_S = 3600
RESERVE_BYTES = 1 << 30
KEEPS_DELETED_S = 630.0  # Garage waits 610 s, which has no setting, and then queues the block for deletion
REFILLING = "refilling"  # in the data folder, from when it is found empty until the node serves
SERVED = "meta/served"  # holds the time at which the node last served on this database
NOTE_SERVING_S = 600.0

log = logging.getLogger(__name__)


class GarageNode(Launcher[GarageSettings]):
    """Runs one node of Ebbtide's Garage behind TLS. An empty or old disk is repaired, and hides no object meanwhile."""

    program = "garage"
    room_to_start_bytes = 16 << 20

    def __init__(self, settings: GarageSettings, folder: Path, accept_loss: bool) -> None:
        super().__init__(settings, folder, accept_loss)
        self._garage = find_garage(self.programs)
        sockets = f"/proc/self/fd/{os.open(folder, os.O_PATH)}"  # a socket's path must be short
        self._token = secrets.token_hex(32)
        self._admin = Admin(f"{sockets}/{admin.ADMIN_SOCKET}", self._token)
        self._proxy = S3Proxy(f"{sockets}/{admin.S3_SOCKET}", self)
        self._ids = dict(zip(settings.peers, settings.node_ids, strict=True))
        self._report = NodeReport()
        self._asked_at: float | None = None  # when Garage was asked a question that it has yet to answer
        self._table_sync = TableSync()
        self._connections = Connections()
        self._unreadable = asyncio.Event()
        self._pushing = asyncio.Lock()
        self._lagging: set[Peer] = set()
        self._flushes: set[asyncio.Task[bool]] = set()

    def peer_routes(self) -> Mapping[str, Callable[..., Awaitable[Any]]]:
        async def report() -> NodeReport:
            return self._report

        async def space() -> Space:
            return self._own_space()

        async def has_block(block: str) -> bool:
            return disk_state.has_block(self.data, block)

        async def ping() -> bool:
            with contextlib.suppress(GarageError):
                return bool(await self._admin.cluster())
            return False

        return {
            "ping": ping,
            "report": report,
            "disk": self._disk_report,
            "has-block": has_block,
            "rows": self._rows,
            "space": space,
            "look": self._refresh_reports,
            "push": self._push_tables,
            "flush": self._flush,
            "layout": self._layout,
        }

    def warning(self) -> str | None:
        if self._own_space().free_bytes:
            return None
        return f"the disk is full: {self.data} has under {RESERVE_BYTES >> 20} MiB free, so it takes no new objects"

    def _own_space(self) -> Space:
        """The space that objects may take. Garage's tables and its blocks can be on different mounts."""
        folders = [folder for folder in (self.data / "meta", self.data / "blocks") if folder.exists()] or [self.folder]
        fullest = min(map(shutil.disk_usage, folders), key=lambda usage: usage.free)
        copies = sum(peer.host == self.settings.me.host for peer in self.settings.peers)  # taken to share a disk
        free, total = (max(0, size - RESERVE_BYTES) // copies for size in (fullest.free, fullest.total))
        return Space(free, total, KEEPS_DELETED_S)

    async def run(self) -> None:
        proxy = self.serving(self._proxy.app, self.settings.me.client_port, server_context(self.settings.identity))
        async with self._admin.session, self._proxy.session, proxy:
            await super().run()

    async def run_server_once(self) -> None:
        settings, meta = self.settings, self.data / "meta"
        if self.disk_seems_unusable and all(report and report.current for report in await self._reports()):
            self.set_aside(meta)
        await self._admit_disk()
        disk.make_folder(meta)
        for peer in settings.others:  # gossip would bring it too, but up to 10 s later
            if not await self._layout() and (layout := await self.ask(peer, "layout", bytes, SILENT_S)):
                disk.replace(self.data / admin.LAYOUT, layout)
        disk.replace(meta / "node_key", bytes.fromhex(settings.node_seed + settings.node_ids[settings.index]))
        disk.replace(meta / "node_key.pub", bytes.fromhex(settings.node_ids[settings.index]))
        disk.replace(self.folder / "garage.toml", admin.configuration(settings, str(self.data), self._token).encode())
        self._report = NodeReport(secrets.token_hex(8), self.accept_loss)
        self._unreadable.clear()
        environment = {"RUST_LOG": "warn,garage_table::sync=debug,garage_net::netapp=info", "NO_COLOR": "1"}
        try:
            await self.supervise(
                [self._garage, "-c", "garage.toml", "server"],
                environment,
                self._on_line,
                self._monitor,
                self._unreadable.wait,
            )
        finally:
            self._report, self._connections = NodeReport(), Connections()
            self._table_sync.abort()
            with contextlib.suppress(OSError):  # replaces a stale log if this disk is copied over an earlier copy
                (self.data / admin.JOURNAL).touch(0o600)

    async def _admit_disk(self) -> None:
        """Sets a useless database aside, and waits for as long as an empty disk must not be filled."""
        me, others = self.settings.me, self.settings.others
        if await asyncio.to_thread(disk_state.is_malformed, self.data):
            self.set_aside(self.data / "meta")
        while True:
            mine = await self._disk_report()
            theirs = await asyncio.gather(*(self.ask(peer, "disk", DiskReport, SILENT_S) for peer in others))
            if evidence.is_outdated(mine, theirs):
                self.set_aside(self.data / "meta")
                continue
            disks = {peer.name: found for peer, found in zip([me, *others], [mine, *theirs], strict=True) if found}
            if not (reason := evidence.why_disk_must_wait(me.name, disks)):
                break
            self.set_status(reason)
            await asyncio.sleep(5 * POLL_S)
        self.claim_disk()  # it may have been mounted meanwhile
        if mine.empty and mine.has_served:
            disk.replace(self.data / REFILLING, b"")
        if disk_state.has_lost_blocks(self.data):  # Garage makes both anew
            for name in disk_state.BLOCKS_MARKER, disk_state.BLOCKS_LAYOUT:
                (self.data / name).unlink(missing_ok=True)

    async def _disk_report(self) -> DiskReport:
        has_tables = (self.data / admin.LAYOUT).exists() and (self.data / disk_state.DATABASE).exists()
        served_at = None
        with contextlib.suppress(OSError, ValueError):
            served_at = float((self.data / SERVED).read_text())
        empty = not has_tables or disk_state.has_lost_blocks(self.data) or (self.data / REFILLING).exists()
        return DiskReport(empty, self.has_served, served_at, self.accept_loss)

    async def _reports(self) -> list[NodeReport | None]:
        return await asyncio.gather(*(self.ask(peer, "report", NodeReport, SILENT_S) for peer in self.settings.others))

    def _on_line(self, line: str) -> None:
        self._table_sync.observe(line)
        self._connections.observe(line)
        if "database disk image is malformed" in line or "ERROR r2d2: file is not a database" in line:
            self._unreadable.set()
        if "garage_table::sync" not in line and "INFO garage_net" not in line:  # hundreds, for each sync or redial
            copy_to_log(line)

    # The `Nodes` interface, for the S3 proxy.

    def check_room(self) -> None:
        """Keeps a reserve, since on a full disk Garage cannot even delete, and an etcd member on that disk dies."""
        if warning := self.warning():
            raise NoRoomError(warning)

    async def space(self) -> Space:
        """The space of the fullest node that answers, since every node holds every object."""
        others = await asyncio.gather(*(self.ask(peer, "space", Space, SILENT_S) for peer in self.settings.others))
        return min([self._own_space(), *filter(None, others)], key=lambda space: space.free_bytes)

    def check_answering(self) -> None:
        if self._asked_at is not None and time.monotonic() - self._asked_at > SILENT_S:
            raise GarageError(f"the Garage of {self.settings.me.name} does not answer")

    async def observe_nodes(self) -> Mapping[str, NodeState]:
        cluster = await self._admin.cluster()

        async def observe(peer: Peer) -> NodeState:
            if peer == self.settings.me:
                return NodeState(self._report, True)
            connection, connected = self._connections.to(self._ids[peer]), cluster.connected(self._ids[peer])
            if connection.confirmed:
                return NodeState(connection.confirmed, connected)
            if not connected:  # not worth a wait
                return NodeState(await self.ask(peer, "report", NodeReport, 2 * POLL_S), False)
            report = await self.ask(peer, "report", NodeReport, SILENT_S)
            connection.remember(report)
            return NodeState(report, True)

        peers = self.settings.peers
        return dict(zip([peer.name for peer in peers], await asyncio.gather(*map(observe, peers)), strict=True))

    async def current_rows(self, prefix: str, start: str) -> list[list[ObjectRow]]:
        async def read(peer: Peer) -> list[ObjectRow] | None:
            return await self.ask(peer, "rows", list[ObjectRow], SILENT_S, prefix=prefix, start=start)

        tables = []
        async with asyncio.TaskGroup() as group:
            reads = [group.create_task(read(peer)) for peer in self.settings.peers]
            for answer in asyncio.as_completed(reads):
                if (rows := await answer) is not None:
                    tables.append(rows)
                if len(tables) == 2:
                    break
            for task in reads:
                task.cancel()
        return tables

    async def has_lost(self, key: str) -> bool:
        with contextlib.suppress(LookupError):
            for bucket in await self._admin.buckets(self.settings.access_key):
                for block in await self._admin.blocks_of(bucket.id, key):
                    if not disk_state.has_block(self.data, block) and await self._others_lack(block):
                        return True
        return False

    async def _others_lack(self, block: str) -> bool:
        others = self.settings.others
        return [await self.ask(peer, "has-block", bool, SILENT_S, block=block) for peer in others] == [False, False]

    async def flush_all(self, key: str | None) -> None:
        """Syncs the nodes' databases to disk. Even with `metadata_fsync`, Garage confirms a write before that.

        Garage does not say which two nodes took the write, so this waits for all three, except one that is known to be
        slow. If only two have synced, each must show that it has the object `key`, if one was written.
        """

        async def flush(peer: Peer) -> bool:
            if done := await self._flush_at(peer):
                self._lagging.discard(peer)
            return done

        tasks = {asyncio.create_task(flush(peer)): peer for peer in self.settings.peers}
        for task in tasks:  # the event loop holds only weak references, and the slowest may outlive this call
            self._flushes.add(task)
            task.add_done_callback(self._flushes.discard)
        pending, flushed = set(tasks), 0
        while flushed < 2:
            if not pending:
                raise GarageError("fewer than two nodes could sync the write to disk")
            done, pending = await asyncio.wait(pending, return_when=asyncio.FIRST_COMPLETED)
            flushed += sum(task.result() for task in done)
        for task in pending:
            if tasks[task] not in self._lagging and (await asyncio.wait([task], timeout=FLUSH_GRACE_S))[1]:
                self._lagging.add(tasks[task])
        synced = [peer for task, peer in tasks.items() if task.done() and task.result()]
        if key and len(synced) == 2 and not all(await asyncio.gather(*(self._flush_at(peer, key) for peer in synced))):
            raise GarageError("only one node has the write on its disk")

    async def _flush_at(self, peer: Peer, key: str = "") -> bool:
        return bool(
            await (self._flush(key) if peer == self.settings.me else self.ask(peer, "flush", bool, FLUSH_S, key=key))
        )

    # What the other launchers ask for.

    async def _refresh_reports(self) -> None:
        """Learns which nodes are current while their launchers still answer."""
        with contextlib.suppress(GarageError):
            await self.observe_nodes()

    async def _rows(self, prefix: str, start: str) -> list[ObjectRow]:
        if (report := self._report).current:
            rows = await asyncio.to_thread(disk_state.object_rows, self.data, prefix, start)
            if rows is not None and report == self._report:
                return rows
        raise web.HTTPServiceUnavailable

    async def _layout(self) -> bytes:
        path = self.data / admin.LAYOUT
        return path.read_bytes() if path.exists() else b""

    async def _flush(self, key: str = "") -> bool:
        """With a key, it succeeds only if this node has that object, which may still be on its way here."""
        deadline = time.monotonic() + FLUSH_GRACE_S
        while key and not await asyncio.to_thread(disk_state.has_object, self.data, key):
            if time.monotonic() > deadline:
                return False
            await asyncio.sleep(POLL_S / 2)
        try:
            await asyncio.to_thread(disk.sync, self.data / admin.JOURNAL)
        except OSError:
            return False
        return True

    async def _push_tables(self) -> bool:
        """True once both other nodes have every entry that this one held when it was asked."""
        async with self._pushing:
            try:
                async with asyncio.timeout(PUSH_S):
                    return await self._push_once()
            except (GarageError, TimeoutError):
                return False

    async def _push_once(self) -> bool:
        cluster = await self._admin.cluster()
        if not cluster.layout_version or not all(map(cluster.connected, self.settings.node_ids)):
            return False
        # A sync compares Merkle trees, which trail the tables.
        trailing = {f"{table} Merkle" for table in TABLES}
        while trailing := trailing - {worker.name for worker in await self._admin.workers() if not worker.queue_length}:
            await asyncio.sleep(POLL_S)
        self._table_sync = push = TableSync()
        await self._admin.repair("tables")
        while not push.over:
            await asyncio.sleep(POLL_S / 2)
        return not push.failed

    # What runs beside the Garage process.

    async def _monitor(self) -> None:
        async with asyncio.TaskGroup() as group:
            group.create_task(self._keep_connected())
            group.create_task(self._keep_reports_fresh())
            group.create_task(self._count_progress())
            await self._until(self._lay_out, "waiting for all three nodes, to learn or make the layout")
            if not self.accept_loss:
                for peer in self.settings.others:
                    await self._until(
                        functools.partial(self.ask, peer, "push", bool, PUSH_S),
                        f"waiting for {peer.name} to push its tables here, which needs all three nodes",
                    )
                self._report = NodeReport(self._report.incarnation, True)
            await self._until(self._make_bucket, "waiting for the bucket")
            await self._until(self._fetch_blocks, "fetching any data that this disk lacks", answers=True)
            # So that once all three are ready, any one of them may fall silent.
            await asyncio.gather(*(self.ask(peer, "look", type(None), SILENT_S) for peer in self.settings.peers))
            (self.data / REFILLING).unlink(missing_ok=True)
            self.note_serving()
            for peer, other in itertools.permutations(self.settings.others):
                group.create_task(self._drop_when_silent(peer, other))
            while True:
                with contextlib.suppress(OSError):
                    (self.data / SERVED).write_text(str(time.time()))
                await asyncio.sleep(NOTE_SERVING_S)
                with contextlib.suppress(GarageError, LookupError):
                    for bucket in await self._admin.buckets(self.settings.access_key):
                        abandoned = {"bucketId": bucket.id, "olderThanSecs": ABANDONED_UPLOAD_S}
                        await self._admin.call("CleanupIncompleteUploads", abandoned)

    async def _until(self, step: Callable[[], Awaitable[bool | None]], waiting: str, answers: bool = False) -> None:
        self.set_status(waiting, answers=answers)
        for attempt in itertools.count(1):
            try:
                if await step():
                    return
            except (GarageError, LookupError, OSError) as error:
                if attempt > 20:
                    self.set_status(f"{waiting} ({error})", answers=answers)
            await asyncio.sleep(POLL_S if attempt < 100 else 1.0)

    async def _keep_connected(self) -> None:
        """Left to itself, Garage takes up to a minute to find a node again."""
        dialling: dict[Peer, asyncio.Task[None]] = {}

        async def dial(peer: Peer) -> None:
            with contextlib.suppress(GarageError):
                await self._admin.call("ConnectClusterNodes", [f"{self._ids[peer]}@{peer.address(peer.peer_port)}"])

        async with asyncio.TaskGroup() as group:
            while True:
                self._asked_at = self._asked_at or time.monotonic()
                with contextlib.suppress(GarageError):
                    cluster = await self._admin.cluster()
                    self._asked_at, self.failed_starts = None, 0
                    for peer in self.settings.others:
                        if not cluster.connected(self._ids[peer]) and (peer not in dialling or dialling[peer].done()):
                            dialling[peer] = group.create_task(dial(peer))
                await asyncio.sleep(1.0 if self.status.ready else 2 * POLL_S)

    async def _drop_when_silent(self, peer: Peer, other: Peer) -> None:
        """Garage would keep asking a silent node for over a minute, and wait `rpc_timeout_s` each time."""
        patience_s = self.settings.rpc_timeout_s
        while True:
            await asyncio.sleep(1.0)
            try:
                await asyncio.wait_for(self.ask(peer, "ping", bool, 2 * patience_s), patience_s)
            except TimeoutError:
                with contextlib.suppress(GarageError):
                    if await self.ask(other, "ping", bool, SILENT_S):
                        await self._drop(peer)

    async def _drop(self, peer: Peer) -> None:
        """Keeps a quorum, and a Garage whose launcher alone is silent. `_keep_connected` dials the node again."""
        if all(map((await self._admin.cluster()).connected, self.settings.node_ids)):
            try:
                if await asyncio.to_thread(disconnect, self.server_pid, peer.peer_port, self.settings.rpc_timeout_s):
                    log.warning("%s is silent, so the connection to it is closed", peer.name)
            except OSError as error:
                log.warning("%s is silent, but the connection to it cannot be closed: %s", peer.name, error)

    async def _keep_reports_fresh(self) -> None:
        while True:
            await asyncio.sleep(1.0)
            await self._refresh_reports()

    async def _count_progress(self) -> None:
        """A large store takes long to check. Only new states count, so work that goes round in circles does not."""
        seen = set()
        while not self.status.ready:
            await asyncio.sleep(1.0)
            with contextlib.suppress(GarageError):
                for worker in await self._admin.workers():
                    if worker.name.startswith("Block re") or worker.name.endswith((" sync", " Merkle")):
                        state = worker.name, worker.queue_length, worker.progress
                        self.progress += state not in seen
                        seen.add(state)

    async def _lay_out(self) -> bool:
        """Whether the node has the cluster's layout. Node 0 creates it, but only if no node has one.

        A second layout would differ from the first, and Garage cannot merge the two.
        """
        cluster = await self._admin.cluster()
        self._report = msgspec.structs.replace(self._report, lacks_layout=not cluster.layout_version)
        if cluster.layout_version:
            for unsynced in (admin.LAYOUT, disk_state.BLOCKS_LAYOUT, "meta", disk_state.BLOCKS_MARKER, "blocks", "."):
                await asyncio.to_thread(disk.sync, self.data / unsynced)
            return True
        founder = self.settings.index == 0 and all(map(cluster.connected, self.settings.node_ids))
        if founder and all(report and report.lacks_layout for report in await self._reports()):
            roles = [{"id": self._ids[p], "zone": p.name, "capacity": 1 << 40, "tags": []} for p in self.settings.peers]
            await self._admin.call("UpdateClusterLayout", {"roles": roles})
            await self._admin.call("ApplyClusterLayout", {"version": 1})
        return False

    async def _make_bucket(self) -> bool:
        """Call it only after the tables have synced, or an emptied node would create the bucket a second time."""
        settings, key = self.settings, {"accessKeyId": self.settings.access_key}
        try:
            buckets = await self._admin.buckets(settings.access_key)
        except LookupError:
            buckets = None
        if buckets:
            return True
        if settings.index != 0:
            return False
        if buckets is None:
            await self._admin.call("ImportKey", key | {"secretAccessKey": settings.secret_key})
        elif not (named := await self._admin.named_buckets()):
            await self._admin.call("CreateBucket", {"localAlias": key | {"alias": settings.bucket}})
        else:
            rights = {"bucketId": named[0].id, "permissions": {"read": True, "write": True}}
            await self._admin.call("AllowBucketKey", key | rights)
        return False

    async def _fetch_blocks(self) -> bool:
        """Fetches missing blocks at full speed, since until then some data has one copy too few."""
        await self._admin.set("resync-tranquility", 0)
        await self._admin.set("resync-worker-count", 4)
        await self._admin.retry_blocks()
        await self._admin.repair("blocks")
        quiet_polls = 0
        while quiet_polls < 3:
            await asyncio.sleep(POLL_S)
            workers = [w for w in await self._admin.workers() if w.name.startswith(("Block repair", "Block resync"))]
            quiet_polls = quiet_polls + 1 if all(worker.state in ("idle", "done") for worker in workers) else 0
        missing = await self._admin.missing_blocks()
        for block in missing:
            if not await self._others_lack(block):
                return False
        if missing:  # waiting would keep every other object out of reach too
            log.warning("no node has %d blocks, so the objects that hold them are lost", len(missing))
        return True
