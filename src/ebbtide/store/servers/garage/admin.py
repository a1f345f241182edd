"""This node's Garage: its configuration, and its admin API."""

import asyncio
import json
from collections.abc import Mapping
from typing import Any, TypeVar

import aiohttp
import msgspec
from msgspec import Struct

from ebbtide.store.servers.garage.layout import COPIES
from ebbtide.store.servers.settings import GarageSettings
from ebbtide.transport.sockets import join_address

ADMIN_SOCKET, S3_SOCKET = "admin.sock", "s3.sock"
LAYOUT = "meta/cluster_layout"
JOURNAL = "meta/db.sqlite-wal"
CALL_S = 10.0

T = TypeVar("T")


class GarageError(Exception):
    """Garage did not answer, or refused."""


class Node(Struct, rename="camel"):
    """One Garage node, and whether this node is connected to it."""

    id: str
    is_up: bool


class Cluster(Struct, rename="camel"):
    """The cluster as this node sees it. A layout version of 0 means that it has no layout."""

    layout_version: int
    nodes: list[Node]

    def connected(self, node_id: str) -> bool:
        return any(node.id == node_id and node.is_up for node in self.nodes)


class Worker(Struct, rename="camel"):
    """One of Garage's background workers."""

    name: str
    state: Any
    queue_length: int | None = None
    progress: str | None = None


class Bucket(Struct, rename="camel"):
    """A bucket, and the names that access keys have for it."""

    id: str
    local_aliases: list[object]


class _Key(Struct):
    buckets: list[Bucket]


class _Block(Struct):
    hash: str


class _Version(Struct):
    uploading: bool
    aborted: bool
    blocks: list[_Block] = []


class _Object(Struct):
    versions: list[_Version]


class _ByNode(Struct):
    success: dict[str, msgspec.Raw]
    error: dict[str, str]


def configuration(settings: GarageSettings, data: str, token: str) -> str:
    """Both HTTP ports are Unix sockets, named through the working folder because a socket's path must be short."""
    me = settings.me
    values: dict[str, object] = {
        "metadata_dir": f"{data}/meta",
        "data_dir": f"{data}/blocks",
        "db_engine": "sqlite",
        "replication_factor": COPIES,
        "consistency_mode": "consistent",
        "metadata_fsync": True,
        "data_fsync": True,
        "block_size": "4M",
        "compression_level": "none",  # checkpoints are mostly floats
        "rpc_secret": settings.rpc_secret,
        "rpc_bind_addr": join_address(settings.listen, me.peer_port),
        "rpc_public_addr": me.address(me.peer_port),
        "rpc_ping_timeout_msec": 2000,
        "rpc_timeout_msec": round(settings.rpc_timeout_s * 1000),
        "s3_api.api_bind_addr": f"/proc/self/cwd/{S3_SOCKET}",
        "s3_api.s3_region": "garage",
        "admin.api_bind_addr": f"/proc/self/cwd/{ADMIN_SOCKET}",
        "admin.admin_token": token,
    }
    return "".join(f"{name} = {json.dumps(value, ensure_ascii=False)}\n" for name, value in values.items())


class Admin:
    """A client for the admin API of the Garage on this node.

    Garage checks the token of each `call` with Argon2, which takes tens of milliseconds of CPU. Keep calls rare.
    """

    def __init__(self, socket: str, token: str) -> None:
        self.session = aiohttp.ClientSession(
            connector=aiohttp.UnixConnector(socket),
            headers={"Authorization": f"Bearer {token}"},
            timeout=aiohttp.ClientTimeout(total=CALL_S),
        )
        self._asking = asyncio.Lock()
        self._next_status: asyncio.Task[Cluster] | None = None  # a call that has yet to begin

    async def call(self, name: str, body: object = None, **query: str) -> bytes:
        method = "GET" if body is None else "POST"
        try:
            async with self.session.request(method, f"http://localhost/v2/{name}", json=body, params=query) as answer:
                reply = await answer.read()
        except (aiohttp.ClientError, OSError) as error:
            raise GarageError(f"Garage does not answer: {error!r}") from error
        if answer.status == 404:
            raise LookupError(reply.decode())
        if answer.status != 200:
            raise GarageError(f"{name}: {reply[:300].decode(errors='replace')}")
        return reply

    async def ping(self) -> None:
        """Returns once Garage has answered, whatever it says of its health. This route checks no token."""
        try:
            async with self.session.get("http://localhost/health") as answer:
                await answer.read()
        except (aiohttp.ClientError, OSError) as error:
            raise GarageError(f"Garage does not answer: {error!r}") from error

    async def cluster(self) -> Cluster:
        """The answer to a call that began after this one. See journal/garage-under-load.md.

        Callers share calls, since Garage checks the token of each with Argon2, and serves nothing else on that thread.
        """
        if self._next_status is None:
            self._next_status = asyncio.create_task(self._ask_status())
            self._next_status.add_done_callback(lambda call: call.cancelled() or call.exception())  # all may have left
        return await asyncio.shield(self._next_status)

    async def _ask_status(self) -> Cluster:
        async with self._asking:
            self._next_status = None
            return msgspec.json.decode(await self.call("GetClusterStatus"), type=Cluster)

    async def acknowledged_layout(self) -> int:
        """The newest version that all nodes know, and that every write in progress follows."""
        return int(msgspec.json.decode(await self.call("GetClusterLayoutHistory"))["minAck"])

    async def add_nodes(self, zones: Mapping[str, str], version: int) -> None:
        """Makes that version of the layout. Nodes get equal shares, and no zone gets two copies of anything."""
        roles = [{"id": node_id, "zone": zone, "capacity": 1 << 40, "tags": []} for node_id, zone in zones.items()]
        await self.call("UpdateClusterLayout", {"roles": roles})
        await self.call("ApplyClusterLayout", {"version": version})

    async def workers(self) -> list[Worker]:
        return msgspec.json.decode(await self._here("ListWorkers", {}), type=list[Worker])

    async def repair(self, what: str) -> None:
        await self._here("LaunchRepairOperation", {"repairType": what})

    async def set(self, variable: str, value: int) -> None:
        await self._here("SetWorkerVariable", {"variable": variable, "value": str(value)})

    async def retry_blocks(self) -> None:
        await self._here("RetryBlockResync", {"all": True})

    async def missing_blocks(self) -> list[str]:
        """The blocks of complete objects that this node lacks. An upload that a crash cut short does not count."""
        errors = msgspec.json.decode(await self._here("ListBlockErrors", None))
        needed = [error["blockHash"] for error in errors if error["refcount"] > 0]
        return [block for block in needed if await self._in_whole_object(block)]

    async def named_buckets(self) -> list[Bucket]:
        buckets = msgspec.json.decode(await self.call("ListBuckets"), type=list[Bucket])
        return [bucket for bucket in buckets if bucket.local_aliases]

    async def buckets(self, access_key: str) -> list[Bucket]:
        """The buckets that the key may use. Raises `LookupError` if there is no such key."""
        return msgspec.json.decode(await self.call("GetKeyInfo", id=access_key), type=_Key).buckets

    async def _in_whole_object(self, block: str) -> bool:
        uses = msgspec.json.decode(await self._here("GetBlockInfo", {"blockHash": block}))["versions"]
        for owner in (owner for use in uses for owner in (use["backlink"] or {}).values() if owner["key"]):
            if block in await self.blocks_of(owner["bucketId"], owner["key"]):
                return True
        return False

    async def blocks_of(self, bucket: str, key: str) -> list[str]:
        """Those of a complete object."""
        try:
            found = msgspec.json.decode(await self.call("InspectObject", bucketId=bucket, key=key), type=_Object)
        except LookupError:  # deleted
            return []
        return [block.hash for one in found.versions if not (one.uploading or one.aborted) for block in one.blocks]

    async def _here(self, name: str, body: object) -> msgspec.Raw:
        reply = msgspec.json.decode(await self.call(name, body, node="self"), type=_ByNode)
        if reply.error:
            raise GarageError(f"{name}: {reply.error}")
        return next(iter(reply.success.values()))
