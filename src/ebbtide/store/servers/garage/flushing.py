"""Syncs the nodes' databases to disk after a write. Even with `metadata_fsync`, Garage confirms a write before that.

An object's rows lie on many nodes, and Garage does not say which two of three took each. So a write waits for every
node, except one that is down or known to be slow. In that case two synced nodes must show the object's row, and two its
list of blocks.
"""

import asyncio
from collections.abc import Awaitable, Callable, Collection

from msgspec import Struct

from ebbtide.store.servers.garage.admin import GarageError
from ebbtide.store.servers.garage.disk_state import ObjectRow
from ebbtide.store.servers.garage.layout import Layout

GRACE_S = 1.0


class Flushed(Struct, frozen=True):
    """A node's word that its database is on disk."""

    layout: int  # the newest version that the node knows
    row: ObjectRow | None = None  # of the object that it was asked to show, if that has blocks


class Flusher:
    """Flushes the writes that go through one node."""

    def __init__(self, flush_at: Callable[..., Awaitable[Flushed | None]]) -> None:
        """`flush_at` takes a node's id, and what the node must show: a `key`, or a `version` and its `size`."""
        self._flush_at = flush_at
        self._lagging: set[str] = set()
        self._tasks: set[asyncio.Task[Flushed | None]] = set()

    async def flush(self, layout: Layout, key: str | None, bucket_id: Callable[[], Awaitable[bytes]]) -> None:
        """`layout` is what this node knew before the write, and `key` names the object if one was made."""
        synced = await self._flush_all_but_one([node.hex() for node in layout.newest.nodes])
        # A node whose disk is older than the layout writes to nodes that nobody reads from any more.
        if any(answer.layout > layout.newest.number for answer in synced.values()):
            raise GarageError("a node was added to the store during the write")
        if key and len(synced) < len(layout.newest.nodes):
            answers = await self._show_twice(layout, await bucket_id(), synced, key=key)
            if row := max((answer.row for answer in answers if answer.row), default=None):
                await self._show_twice(layout, row.version, synced, version=row.version.hex(), size=str(row.size))

    async def _flush_all_but_one(self, nodes: Collection[str]) -> dict[str, Flushed]:
        async def flush(node: str) -> Flushed | None:
            if answer := await self._flush_at(node):
                self._lagging.discard(node)
            return answer

        tasks = {asyncio.create_task(flush(node)): node for node in nodes}
        for task in tasks:  # the event loop holds only weak references, and the slowest may outlive this call
            self._tasks.add(task)
            task.add_done_callback(self._tasks.discard)
        pending, flushed = set(tasks), 0
        while flushed < len(nodes) - 1:
            if not pending:
                raise GarageError("more than one node could not sync the write to disk")
            done, pending = await asyncio.wait(pending, return_when=asyncio.FIRST_COMPLETED)
            flushed += sum(task.result() is not None for task in done)
        for task in pending:
            if tasks[task] not in self._lagging and (await asyncio.wait([task], timeout=GRACE_S))[1]:
                self._lagging.add(tasks[task])
        return {node: answer for task, node in tasks.items() if task.done() and (answer := task.result())}

    async def _show_twice(self, layout: Layout, position: bytes, synced: Collection[str], **what: str) -> list[Flushed]:
        groups = [version.holders(position) for version in layout.active]
        asked = [node for node in synced if any(node in group for group in groups)]
        answers = await asyncio.gather(*(self._flush_at(node, **what) for node in asked))
        shown = {node: answer for node, answer in zip(asked, answers, strict=True) if answer}
        if any(len(group & shown.keys()) < 2 for group in groups):
            raise GarageError("only one node has the write on its disk")
        return list(shown.values())
