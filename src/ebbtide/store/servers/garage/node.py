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
from collections.abc import Awaitable, Callable, Mapping, Sequence
from pathlib import Path
from typing import Any

import msgspec
from aiohttp import web

from ebbtide.store import disk
from ebbtide.store.blobs import Space
from ebbtide.store.servers.garage import admin, disk_state, evidence, flushing
from ebbtide.store.servers.garage.admin import Admin, GarageError
from ebbtide.store.servers.garage.disconnect import disconnect
from ebbtide.store.servers.garage.disk_state import ObjectRow
from ebbtide.store.servers.garage.evidence import TABLES, Connections, DiskReport, NodeReport, NodeState, TableSync
from ebbtide.store.servers.garage.flushing import Flushed, Flusher
from ebbtide.store.servers.garage.front import NoRoomError, S3Proxy
from ebbtide.store.servers.garage.layout import COPIES, NO_LAYOUT, Layout, parse
from ebbtide.store.servers.launcher import Launcher, copy_to_log
from ebbtide.store.servers.programs import find_garage
from ebbtide.store.servers.settings import GarageSettings, Peer
from ebbtide.transport.identity import server_context

POLL_S = 0.1
SILENT_S = 3.0  # after this long, this node's Garage or another node's launcher counts as paused
FLUSH_S = 20.0
PUSH_S = 3600.0
ABANDONED_UPLOAD_S = 3600
RESERVE_BYTES = 1 << 30
KEEPS_DELETED_S = 630.0  # Garage waits 610 s, which has no setting, and then queues the block for deletion
REFILLING = "refilling"  # in the data folder, from when it is found empty until the node serves
SERVED = "meta/served"  # holds the time at which the node last served on this database
NOTE_SERVING_S = 600.0

log = logging.getLogger(__name__)


def _poll_gap_s(began: float) -> float:
    """A long wait polls seldom, since ten admin calls a second take most of a core from the work that is awaited."""
    return min(max(POLL_S, (time.monotonic() - began) / 10), 1.0)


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
        self._polled_layout = 0  # the version that Garage gave in its last answer to `_keep_connected`
        self._table_sync = TableSync()
        self._connections = Connections()
        self._unreadable = asyncio.Event()
        self._pushing = asyncio.Lock()
        self._pushes_begun = 0
        self._last_push = (0, 0)  # the last that succeeded: its number, and its version of the layout
        self._flusher = Flusher(self._flush_at)
        self._layout = NO_LAYOUT
        self._bucket = b""
        self._full: list[str] = []  # the nodes that had no room when they were last asked

    def peer_routes(self) -> Mapping[str, Callable[..., Awaitable[Any]]]:
        async def report() -> NodeReport:
            return self._report

        async def space() -> Space:
            return self._own_space()

        async def has_block(block: str) -> bool:
            return disk_state.has_block(self.data, block)

        async def layout_file() -> bytes:
            return self._layout_file()

        async def ping() -> bool:
            with contextlib.suppress(GarageError):
                await self._admin.ping()
                return True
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
            "layout": layout_file,
            "may-grow": self._may_grow,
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
        if self.disk_seems_unusable and all(one and one.current for one in await self._reports(self._other_members)):
            self.set_aside(meta)
        await self._admit_disk()
        disk.make_folder(meta)
        for peer in settings.others:  # gossip would bring it too, but up to 10 s later
            if not self.layout().newest.number and (layout := await self.ask(peer, "layout", bytes, SILENT_S)):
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
            self._report, self._connections, self._polled_layout = NodeReport(), Connections(), 0
            self._table_sync.abort()
            with contextlib.suppress(OSError):  # replaces a stale log if this disk is copied over an earlier copy
                (self.data / admin.JOURNAL).touch(0o600)

    async def _admit_disk(self) -> None:
        """Sets a useless database aside, and waits for as long as an empty disk must not be filled."""
        me, peers = self.settings.me, self.settings.peers
        if await asyncio.to_thread(disk_state.is_malformed, self.data):
            self.set_aside(self.data / "meta")
        while True:
            self._layout = NO_LAYOUT  # the disk may be another one by now
            mine = await self._disk_report()
            reports = await asyncio.gather(*(self.ask(peer, "disk", DiskReport, SILENT_S) for peer in peers))
            reports[self.settings.index] = mine
            # A node that has yet to be added has an empty disk, and has lost nothing.
            members = peers[: max(COPIES, *(report.nodes for report in reports if report))]
            disks = {
                peer.name: report
                for peer, report in zip(peers, reports, strict=True)
                if report and (peer in members or report.has_served)
            }
            if evidence.is_outdated(mine, [report for name, report in disks.items() if name != me.name]):
                self.set_aside(self.data / "meta")
                continue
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
        return DiskReport(empty, self.has_served, served_at, self.accept_loss, len(self.layout().newest.nodes))

    async def _reports(self, peers: Sequence[Peer]) -> list[NodeReport | None]:
        return await asyncio.gather(*(self.ask(peer, "report", NodeReport, SILENT_S) for peer in peers))

    @property
    def _members(self) -> Sequence[Peer]:
        """The nodes that hold data. The rest wait to be added, in their order."""
        return self.settings.peers[: len(self.layout().newest.nodes) or None]

    @property
    def _other_members(self) -> list[Peer]:
        return [peer for peer in self._members if peer != self.settings.me]

    def _is_connected(self, cluster: admin.Cluster, peers: Sequence[Peer]) -> bool:
        return all(cluster.connected(self._ids[peer]) for peer in peers)

    def _layout_file(self) -> bytes:
        try:
            return (self.data / admin.LAYOUT).read_bytes()
        except FileNotFoundError:
            return b""

    async def _cluster(self) -> admin.Cluster:
        """Garage's view, once its file shows the same layout."""
        cluster = await self._admin.cluster()
        if cluster.layout_version != self.layout().newest.number:
            raise GarageError("the layout is changing")
        return cluster

    async def _bucket_id(self) -> bytes:
        if not self._bucket:
            try:
                self._bucket = bytes.fromhex((await self._admin.buckets(self.settings.access_key))[0].id)
            except LookupError:
                raise GarageError(f"{self.settings.me.name} does not know the bucket yet") from None
        return self._bucket

    def _on_line(self, line: str) -> None:
        self._table_sync.observe(line)
        self._connections.observe(line)
        if "database disk image is malformed" in line or "ERROR r2d2: file is not a database" in line:
            self._unreadable.set()
        if "garage_table::sync" not in line and "INFO garage_net" not in line:  # hundreds, for each sync or redial
            copy_to_log(line)

    # The `Nodes` interface, for the S3 proxy.

    def layout(self) -> Layout:
        self._layout = parse(self._layout_file()) or self._layout
        return self._layout

    async def check_room(self) -> None:
        """Keeps a reserve, since on a full disk Garage cannot even delete, and an etcd member on that disk dies."""
        if warning := self.warning():
            raise NoRoomError(warning)
        if len(self._full) > 1:
            await self.space()  # there may be room by now
        if len(self._full) > 1:  # the store can do without one node
            raise NoRoomError(f"the disks of {' and '.join(self._full)} are full")

    async def space(self) -> Space:
        """How many bytes of objects fit before the first node that answers is full."""
        version, members = self.layout().newest, self._members
        answers = await asyncio.gather(*(self.ask(peer, "space", Space, SILENT_S) for peer in members))
        disks = {peer: space for peer, space in zip(members, answers, strict=True) if space}
        disks[self.settings.me] = self._own_space()
        self._full = [peer.name for peer, space in disks.items() if not space.free_bytes]
        shares = [(space, version.share(self._ids[peer])) for peer, space in disks.items()]
        rooms = sorted((int(space.free_bytes / share), int(space.total_bytes / share)) for space, share in shares)
        return Space(*rooms[0], KEEPS_DELETED_S, writable_bytes=rooms[:2][-1][0])

    def check_answering(self) -> None:
        me = self.settings.me
        if self._asked_at is not None and time.monotonic() - self._asked_at > SILENT_S:
            raise GarageError(f"the Garage of {me.name} does not answer")
        self._check_membership()

    def _check_membership(self) -> None:
        name, nodes = self.settings.me.name, len(self.layout().newest.nodes)
        if nodes <= self.settings.index:
            raise GarageError(f"{name} is not part of the store yet")
        if nodes > len(self.settings.peers):
            raise GarageError(f"the store has {nodes} nodes, more than {name} knows; copy its newest settings.json")

    def _settled_nodes(self) -> Mapping[str, NodeState] | None:
        """The nodes' states, if Garage's view could not change them: all are current, in a layout that cannot grow."""
        peers, newest = self.settings.peers, self.layout().newest
        reports = {peer.name: self._connections.to(self._ids[peer]).confirmed for peer in peers}
        reports[self.settings.me.name] = self._report
        is_final = len(newest.nodes) == len(peers) and newest.number == self._polled_layout  # see `_may_grow`
        if is_final and all(one and one.current and one.layout == newest.number for one in reports.values()):
            return {name: NodeState(report, True, newest.number) for name, report in reports.items()}
        return None

    async def observe_nodes(self) -> Mapping[str, NodeState]:
        await self._admin.ping()  # meanwhile this process reads what Garage has logged, such as a new connection
        if settled := self._settled_nodes():
            return settled
        cluster = await self._cluster()
        self._check_membership()
        layout, members = cluster.layout_version, self._members

        async def observe(peer: Peer) -> NodeState:
            if peer == self.settings.me:
                return NodeState(self._report, True, layout)
            connection, connected = self._connections.to(self._ids[peer]), cluster.connected(self._ids[peer])
            if connection.confirmed and connection.confirmed.layout == layout:
                return NodeState(connection.confirmed, connected, layout)
            if not connected:  # not worth a wait
                return NodeState(await self.ask(peer, "report", NodeReport, 2 * POLL_S), False, layout)
            report = await self.ask(peer, "report", NodeReport, SILENT_S)
            connection.remember(report)
            return NodeState(report, True, layout)

        return dict(zip([peer.name for peer in members], await asyncio.gather(*map(observe, members)), strict=True))

    async def current_rows(self, prefix: str, start: str) -> list[list[ObjectRow]]:
        async def read(peer: Peer) -> list[ObjectRow] | None:
            return await self.ask(peer, "rows", list[ObjectRow], SILENT_S, prefix=prefix, start=start)

        tables = []
        async with asyncio.TaskGroup() as group:
            reads = [group.create_task(read(peer)) for peer in self._members]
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
                    if not disk_state.has_block(self.data, block) and await self._all_lack(block):
                        return True
        return False

    async def _all_lack(self, block: str) -> bool:
        """Each node is asked twice, since the block may be moving to a node that has just answered."""
        for peer in [*self._members] * 2:
            if await self.ask(peer, "has-block", bool, SILENT_S, block=block) is not False:
                return False
        return True

    async def flush_all(self, layout: Layout, key: str | None) -> None:
        await self._flusher.flush(layout, key, self._bucket_id)

    async def _flush_at(self, node_id: str, **shown: str) -> Flushed | None:
        peer = self.settings.peers[self.settings.node_ids.index(node_id)]
        if peer == self.settings.me:
            with contextlib.suppress(web.HTTPServiceUnavailable):
                return await self._flush(**shown)
            return None
        return await self.ask(peer, "flush", Flushed, FLUSH_S, **shown)

    # What the other launchers ask for.

    async def _refresh_reports(self) -> None:
        """Learns which nodes are current while their launchers still answer."""
        with contextlib.suppress(GarageError):
            nodes = await self.observe_nodes()
            if all(node.report and node.report.current for node in nodes.values()):
                self.accept_loss = False  # that loss is over, and a later one needs the operator's word again

    async def _rows(self, prefix: str, start: str) -> list[ObjectRow]:
        """Only a node that has held the objects' rows ever since it was current may answer."""
        if (report := self._report).current:
            rows = await asyncio.to_thread(disk_state.object_rows, self.data, prefix, start)
            with contextlib.suppress(GarageError):
                bucket = await self._bucket_id()
                await self._cluster()
                holds = self.layout().has_held_since(report.layout, self._ids[self.settings.me], bucket)
                if holds and rows is not None and report.incarnation == self._report.incarnation:
                    return rows
        raise web.HTTPServiceUnavailable

    async def _flush(self, key: str = "", version: str = "", size: str = "0") -> Flushed:
        """It succeeds only if this node has the row of the key or the version, which may still be on its way here."""

        def has_row() -> bool:
            if key:
                return disk_state.has_object(self.data, key)
            return disk_state.has_version(self.data, bytes.fromhex(version), int(size))

        deadline = time.monotonic() + flushing.GRACE_S
        while (key or version) and not await asyncio.to_thread(has_row):
            if time.monotonic() > deadline:
                raise web.HTTPServiceUnavailable
            await asyncio.sleep(POLL_S / 2)
        row = await asyncio.to_thread(disk_state.row_with_blocks, self.data, key) if key else None
        try:
            await asyncio.to_thread(disk.sync, self.data / admin.JOURNAL)
        except OSError:
            raise web.HTTPServiceUnavailable from None
        return Flushed(self.layout().newest.number, row)

    async def _may_grow(self, layout: str, nodes: str) -> bool:
        """Whether this node knows of so many nodes, and has on its disk all that this layout gives it."""
        with contextlib.suppress(GarageError):
            if (await self._cluster()).layout_version == int(layout) and len(self.settings.peers) >= int(nodes):
                is_filled = self.status.ready and self._report.layout == int(layout)
                return self.settings.me not in self._members or (is_filled and bool(await self._flush()))
        return False

    async def _push_tables(self, layout: str) -> bool:
        """True once each entry that this node held when it was asked is on all of its holders in that layout."""
        earlier, version = self._pushes_begun, int(layout)
        async with self._pushing:
            if self._last_push[0] > earlier and self._last_push[1] == version:  # one push serves all who waited for it
                return True
            self._pushes_begun += 1
            with contextlib.suppress(GarageError, TimeoutError):
                async with asyncio.timeout(PUSH_S):
                    if await self._push_once(version):
                        self._last_push = self._pushes_begun, version
                        return True
        return False

    async def _push_once(self, version: int) -> bool:
        cluster = await self._cluster()
        if cluster.layout_version != version or not self._is_connected(cluster, self._members):
            return False
        if await self._admin.acknowledged_layout() != version:  # a write may still go to the earlier holders alone
            return False
        # A sync compares Merkle trees, which trail the tables.
        trailing, began = {f"{table} Merkle" for table in TABLES}, time.monotonic()
        while trailing := trailing - {worker.name for worker in await self._admin.workers() if not worker.queue_length}:
            await asyncio.sleep(_poll_gap_s(began))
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
            group.create_task(self._watch_room())
            group.create_task(self._keep_layout_saved())
            await self._until(self._lay_out, "waiting for all nodes, to learn or make the layout")
            while self.settings.me not in self._members:
                self.set_status("waiting to be added, once all nodes serve with the new settings", answers=True)
                await asyncio.sleep(POLL_S)
            await self._catch_up()
            for peer in self.settings.others:
                group.create_task(self._drop_when_silent(peer))
            group.create_task(self._keep_house())
            while True:
                await asyncio.sleep(5 * POLL_S)
                if self.layout().newest.number != self._report.layout:
                    await self._catch_up()
                elif self.settings.index == 0:
                    with contextlib.suppress(GarageError):
                        await self._add_next_node()

    async def _catch_up(self) -> None:
        """Fills this node with all that the layout gives it. The layout cannot change until every node has done so."""
        async with asyncio.TaskGroup() as group:
            counting = group.create_task(self._count_progress())
            await self._until(self._fetch_at_full_speed, "waiting for Garage")
            version = await self._have_tables_pushed()
            await self._until(self._lay_out, "syncing the layout")
            self._report = NodeReport(self._report.incarnation, True, layout=version)
            await self._until(self._make_bucket, "waiting for the bucket")
            await self._until(self._fetch_blocks, "fetching any data that this disk lacks", answers=True)
            # So that once all are ready, any one of them may fall silent.
            await asyncio.gather(*(self.ask(peer, "look", type(None), SILENT_S) for peer in self._members))
            (self.data / REFILLING).unlink(missing_ok=True)
            self.note_serving()
            counting.cancel()

    async def _have_tables_pushed(self) -> int:
        """Returns the version of the layout under which all pushed. An old disk may begin with an earlier one."""

        async def is_over(peer: Peer, version: int) -> bool | None:
            self._check_membership()
            is_outdated = self.layout().newest.number != version
            return is_outdated or await self.ask(peer, "push", bool, PUSH_S, layout=str(version))

        while True:
            version = self.layout().newest.number
            if self.accept_loss and not self._report.layout:
                return version
            names = " and ".join(peer.name for peer in self._other_members)
            waiting = f"waiting for each of {names} to push its tables here, which needs all nodes"
            async with asyncio.TaskGroup() as group:  # each takes the partitions in an order of its own
                for peer in self._other_members:
                    group.create_task(self._until(functools.partial(is_over, peer, version), waiting))
            if version == self.layout().newest.number:
                return version

    async def _add_next_node(self) -> None:
        """One at a time, so that two of each partition's three holders stay. See journal/store-growth.md."""
        peers, version = self.settings.peers, self.layout().newest
        if new := next(iter(peers[len(version.nodes) :]), None):
            question = {"layout": str(version.number), "nodes": str(len(version.nodes) + 1)}
            answers = await asyncio.gather(*(self.ask(peer, "may-grow", bool, FLUSH_S, **question) for peer in peers))
            if all(answers) and self._is_connected(await self._cluster(), peers):
                await self._admin.add_nodes({self._ids[new]: new.name}, version.number + 1)
                log.info("%s is added to the store", new.name)

    async def _keep_house(self) -> None:
        while True:
            with contextlib.suppress(OSError):
                (self.data / SERVED).write_text(str(time.time()))
            await asyncio.sleep(NOTE_SERVING_S)
            with contextlib.suppress(GarageError, LookupError):
                abandoned = {"bucketId": (await self._bucket_id()).hex(), "olderThanSecs": ABANDONED_UPLOAD_S}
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
        dialling, began = dict[Peer, asyncio.Task[None]](), time.monotonic()

        async def dial(peer: Peer) -> None:
            with contextlib.suppress(GarageError):
                await self._admin.call("ConnectClusterNodes", [f"{self._ids[peer]}@{peer.address(peer.peer_port)}"])

        async with asyncio.TaskGroup() as group:
            while True:
                self._asked_at = self._asked_at or time.monotonic()
                with contextlib.suppress(GarageError):
                    cluster = await self._admin.cluster()
                    self._asked_at, self.failed_starts, self._polled_layout = None, 0, cluster.layout_version
                    for peer in self.settings.others:
                        if not cluster.connected(self._ids[peer]) and (peer not in dialling or dialling[peer].done()):
                            dialling[peer] = group.create_task(dial(peer))
                await asyncio.sleep(1.0 if self.status.ready else max(2 * POLL_S, _poll_gap_s(began)))

    async def _drop_when_silent(self, peer: Peer) -> None:
        """Garage would keep asking a silent node for over a minute, and wait `rpc_timeout_s` each time."""
        patience_s = self.settings.rpc_timeout_s
        while True:
            await asyncio.sleep(1.0)
            try:
                async with asyncio.timeout(patience_s):
                    await self.ask(peer, "ping", bool, 2 * patience_s)
            except TimeoutError:
                with contextlib.suppress(GarageError):
                    pings = [self.ask(other, "ping", bool, SILENT_S) for other in self._other_members if other != peer]
                    if all(await asyncio.gather(*pings)):
                        await self._drop(peer)

    async def _drop(self, peer: Peer) -> None:
        """Keeps a quorum, and a Garage whose launcher alone is silent. `_keep_connected` dials the node again."""
        if self._is_connected(await self._admin.cluster(), self._members):
            try:
                if await asyncio.to_thread(disconnect, self.server_pid, peer.peer_port, self.settings.rpc_timeout_s):
                    log.warning("%s is silent, so the connection to it is closed", peer.name)
            except OSError as error:
                log.warning("%s is silent, but the connection to it cannot be closed: %s", peer.name, error)

    async def _keep_reports_fresh(self) -> None:
        while True:
            await asyncio.sleep(1.0)
            await self._refresh_reports()

    async def _keep_layout_saved(self) -> None:
        """Two of Garage's saves can overlap, and leave its file old or mixed. Any change makes it save again."""
        wrong_looks = 0
        while True:
            await asyncio.sleep(1.0)
            with contextlib.suppress(GarageError, OSError):
                saved = parse(self._layout_file()) or NO_LAYOUT
                wrong_looks = wrong_looks + 1 if saved.newest.number < self._polled_layout else 0
                if wrong_looks > 1:
                    await self._admin.call("RevertClusterLayout", {})  # drops only staged changes

    async def _watch_room(self) -> None:
        while True:
            await asyncio.sleep(1.0)
            with contextlib.suppress(GarageError, OSError):
                self._check_membership()
                await self.space()

    async def _count_progress(self) -> None:
        """A large store takes long to check. Only new states count, so work that goes round in circles does not."""
        seen = set()
        while True:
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
        cluster = await self._cluster()
        self._report = msgspec.structs.replace(self._report, lacks_layout=not cluster.layout_version)
        if cluster.layout_version:
            for unsynced in (admin.LAYOUT, disk_state.BLOCKS_LAYOUT, "meta", disk_state.BLOCKS_MARKER, "blocks", "."):
                await asyncio.to_thread(disk.sync, self.data / unsynced)
            return True
        founder = self.settings.index == 0 and self._is_connected(cluster, self.settings.peers)
        if founder and all(report and report.lacks_layout for report in await self._reports(self.settings.others)):
            await self._admin.add_nodes({node_id: peer.name for peer, node_id in self._ids.items()}, 1)
        return False

    async def _make_bucket(self) -> bool:
        """Call it only after the tables have synced, or an emptied node would create the bucket a second time."""
        settings, key = self.settings, {"accessKeyId": self.settings.access_key}
        try:
            buckets = await self._admin.buckets(settings.access_key)
        except LookupError:
            buckets = None
        if buckets:
            self._bucket = bytes.fromhex(buckets[0].id)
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

    async def _fetch_at_full_speed(self) -> bool:
        """Garage fetches each block soon after it learns of it, and until then that data has one copy too few."""
        await self._admin.set("resync-tranquility", 0)
        await self._admin.set("resync-worker-count", 8)  # the most that Garage allows; each has one block in flight
        return True

    async def _fetch_blocks(self) -> bool:
        await self._admin.retry_blocks()
        await self._admin.repair("blocks")
        quiet_polls, began = 0, time.monotonic()
        while quiet_polls < 3:
            await asyncio.sleep(POLL_S if quiet_polls else _poll_gap_s(began))
            workers = [w for w in await self._admin.workers() if w.name.startswith(("Block repair", "Block resync"))]
            quiet_polls = quiet_polls + 1 if all(worker.state in ("idle", "done") for worker in workers) else 0
        missing = await self._admin.missing_blocks()
        for block in missing:
            if not await self._all_lack(block):
                return False
        if missing:  # waiting would keep every other object out of reach too
            log.warning("no node has %d blocks, so the objects that hold them are lost", len(missing))
        return True
