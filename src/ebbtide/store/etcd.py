"""The replicated record store. Under the prefix, etcd holds:

    leader      the holder of the current leader term, who rewrites the same value as its heartbeat
    fence       the number of the leader term, and the number of its latest atomic step
    records/    the records

Every write is a transaction with two conditions: `leader` names the writer, and `fence` is lower than the write's own
step. So neither a deposed controller nor a delayed request can change anything. Clocks decide only when a standby tries
to take over.

etcd's leases are not used. etcd renews them all whenever it elects a leader of its own, which would delay the takeover
from a dead controller.
"""

import asyncio
import itertools
import logging
import ssl
import time
import uuid
from collections.abc import Mapping
from typing import Any

import aiohttp
import msgspec
from msgspec import Struct

from ebbtide.store import etcd_gateway
from ebbtide.store.etcd_gateway import Pair, TooLargeError, Transaction
from ebbtide.store.records import DeposedError, EtcdSpec, Leadership, RecordsError, prefix_end, split

FORMAT = 1
POLL_S = 0.2
HEARTBEAT_S = 0.5
ATTEMPT_S = 1.0  # for the first round of the members; each further round allows this much more
LONGEST_ATTEMPT_S = 5.0
PAGE = 500

log = logging.getLogger(__name__)
Operation = dict[str, Any]


class _Holder(Struct, frozen=True):
    """The value of the `leader` key."""

    format: int
    number: int
    name: str = ""
    token: str = ""  # empty once resigned


def _key(spec: EtcdSpec, name: str) -> bytes:
    return f"{spec.prefix}{name}".encode()


def _put(key: bytes, value: bytes | None) -> Operation:
    return {"request_delete_range": {"key": key}} if value is None else {"request_put": {"key": key, "value": value}}


def _get(key: bytes, **options: Any) -> Operation:
    return {"request_range": {"key": key, **options}}


def _fence(term: int, step: int) -> bytes:
    return b"%020d/%020d" % (term, step)


class _Members:
    """Sends transactions to one etcd member for as long as it answers, and then fails over to the next."""

    def __init__(self, spec: EtcdSpec) -> None:
        if not spec.endpoints or not all(endpoint.startswith("https://") for endpoint in spec.endpoints):
            raise ValueError(f"etcd endpoints must be https:// addresses, at least one; got {spec.endpoints}")
        try:
            self._context = ssl.create_default_context(cafile=spec.ca_file)
            self._context.load_cert_chain(spec.cert_file, spec.key_file)
        except OSError as error:
            raise ValueError(f"cannot load {spec.ca_file}, {spec.cert_file} and {spec.key_file}: {error}") from error
        self._endpoints = spec.endpoints
        self._current = 0
        self._session: aiohttp.ClientSession | None = None
        self._complained = float("-inf")
        self.trouble: str | None = None

    async def transact(
        self, compare: list[Operation], success: list[Operation], failure: list[Operation]
    ) -> Transaction:
        """Retries until answered or cancelled, so the transaction must be safe to repeat."""
        self._session = session = self._session or etcd_gateway.open_session(self._context)
        request = {"compare": compare, "success": success, "failure": failure}
        count = len(self._endpoints)
        for attempt in itertools.count():
            member = self._current
            seconds = min(ATTEMPT_S * (1 + attempt // count), LONGEST_ATTEMPT_S)
            try:
                reply = await etcd_gateway.call(
                    session, self._endpoints[member], "kv/txn", request, Transaction, seconds
                )
                self.trouble = None
                return reply
            except TooLargeError:
                raise
            except RecordsError as error:
                if self._current == member:
                    self._current = (member + 1) % count
                if attempt % count == count - 1:
                    self._every_member_failed(error)
                    await asyncio.sleep(POLL_S)
        raise AssertionError

    async def close(self) -> None:
        if self._session is not None:
            await self._session.close()

    def _every_member_failed(self, last: RecordsError) -> None:
        self.trouble = f"no etcd member accepts our requests (`ebbtide services` shows their state): {last}"
        if isinstance(last.__cause__, aiohttp.ClientConnectorCertificateError):
            raise last
        if time.monotonic() - self._complained > 10:
            self._complained = time.monotonic()
            log.warning("%s; still trying", self.trouble)


class EtcdRecords:
    """Implements `Records` on etcd."""

    def __init__(self, spec: EtcdSpec) -> None:
        self._spec = spec
        self._members = _Members(spec)
        self._leader_key = _key(spec, "leader")
        self._term: _LeaderTerm | None = None

    @property
    def trouble(self) -> str | None:
        return self._members.trouble

    async def lead(self, name: str) -> Leadership:
        while True:
            last, revision = await self._wait_for_vacancy()
            holder = _Holder(FORMAT, last + 1, name, uuid.uuid4().hex)
            claim = msgspec.json.encode(holder)
            unchanged = {"key": self._leader_key, "target": "MOD", "result": "EQUAL", "mod_revision": revision}
            writes = [_put(self._leader_key, claim), _put(_key(self._spec, "fence"), _fence(holder.number, 0))]
            reply = await self._members.transact([unchanged], writes, [_get(self._leader_key)])
            # An earlier attempt may have won, and its reply been lost.
            if reply.succeeded or [pair.value for pair in reply.ranges[0].kvs] == [claim]:
                self._term = _LeaderTerm(self._spec, self._members, holder)
                return self._term

    async def close(self) -> None:
        if self._term is not None:
            await self._term.resign()
        await self._members.close()

    async def _wait_for_vacancy(self) -> tuple[int, int]:
        """Waits until the leader resigns or is silent. Returns its term's number and its last heartbeat's revision."""
        seen, silent_s, asked = 0, 0.0, time.monotonic()
        while pairs := (await self._members.transact([], [_get(self._leader_key)], [])).ranges[0].kvs:
            holder, revision, now = self._decode(pairs[0]), pairs[0].mod_revision, time.monotonic()
            # A long gap was etcd's outage or our own pause, and says little about the leader.
            silent_s = silent_s + min(now - asked, 2 * POLL_S) if revision == seen else 0.0
            seen, asked = revision, now
            ours_and_over = self._term is not None and self._term.holder == holder and self._term.over.is_set()
            if not holder.token or ours_and_over or silent_s >= self._spec.lease_s:
                return holder.number, revision
            await asyncio.sleep(POLL_S)
        return 0, 0

    def _decode(self, pair: Pair) -> _Holder:
        try:
            holder = msgspec.json.decode(pair.value, type=_Holder)
        except msgspec.DecodeError as error:
            raise RecordsError(f"etcd's key {pair.key!r} was not written by Ebbtide: {error}") from None
        if holder.format != FORMAT:
            raise RecordsError(f"etcd holds records of format {holder.format}; expected {FORMAT}")
        return holder


class _LeaderTerm:
    """Implements `Leadership`."""

    def __init__(self, spec: EtcdSpec, members: _Members, holder: _Holder) -> None:
        self.holder = holder
        self.number = holder.number
        self.over = asyncio.Event()
        self._members = members
        self._leader_key = _key(spec, "leader")
        self._fence_key = _key(spec, "fence")
        self._records = _key(spec, "records/")
        self._claim = msgspec.json.encode(holder)
        self._still_leads = {"key": self._leader_key, "target": "VALUE", "result": "EQUAL", "value": self._claim}
        self._steps = 0
        self._lock = asyncio.Lock()
        self._resigned = False
        self._heartbeat = asyncio.create_task(self._send_heartbeats(spec.lease_s))

    async def load(self, prefix: str) -> dict[str, bytes]:
        start = self._records + prefix.encode()
        end, limit = prefix_end(start), PAGE
        found: dict[str, bytes] = {}
        async with self._lock:  # we are the only writer, so the pages agree with each other
            while True:
                try:
                    page = (await self._transact([], [_get(start, range_end=end, limit=limit)])).ranges[0]
                except TooLargeError:
                    limit = max(limit // 4, 1)
                    continue
                limit = min(2 * limit, PAGE)
                found |= {pair.key.removeprefix(self._records).decode(): pair.value for pair in page.kvs}
                if not page.more:
                    return found
                start = page.kvs[-1].key + b"\0"

    async def commit(self, *parts: Mapping[str, bytes | None]) -> None:
        steps = [step for writes in parts for step in split(writes)]
        async with self._lock:
            for step in steps:
                self._steps += 1
                fence = _fence(self.number, self._steps)
                behind = {"key": self._fence_key, "target": "VALUE", "result": "LESS", "value": fence}
                puts = [_put(self._records + key.encode(), value) for key, value in step]
                # If only the condition on the fence fails, an earlier try of this same step was applied.
                await self._transact([behind], [_put(self._fence_key, fence), *puts])

    async def deposed(self) -> None:
        await self.over.wait()

    async def resign(self) -> None:
        if self._resigned:
            return
        self._resigned = True
        self.over.set()
        self._heartbeat.cancel()
        vacant = _put(self._leader_key, msgspec.json.encode(_Holder(FORMAT, self.number)))
        try:
            async with asyncio.timeout(2 * ATTEMPT_S):
                await self._members.transact([self._still_leads], [vacant], [])
        except (TimeoutError, RecordsError):
            log.warning(
                "could not tell etcd that leader term %d is over; a successor will wait out its lease", self.number
            )

    async def _send_heartbeats(self, lease_s: float) -> None:
        try:
            while True:
                async with asyncio.timeout(lease_s):
                    await asyncio.sleep(HEARTBEAT_S)
                    await self._transact([], [_put(self._leader_key, self._claim)])
        except (TimeoutError, DeposedError, RecordsError):
            pass
        finally:
            self.over.set()

    async def _transact(self, compare: list[Operation], operations: list[Operation]) -> Transaction:
        """Runs a transaction on condition that this leader term lasts, and abandons it when the term ends."""
        if not self.over.is_set():
            work = asyncio.create_task(
                self._members.transact([self._still_leads, *compare], operations, [_get(self._leader_key)])
            )
            try:
                await asyncio.wait([work, self._heartbeat], return_when=asyncio.FIRST_COMPLETED)
            finally:
                abandoned = work.cancel()
            if not abandoned:
                reply = work.result()
                if reply.succeeded or [pair.value for pair in reply.ranges[0].kvs] == [self._claim]:
                    return reply
        self.over.set()
        raise DeposedError(f"leader term {self.number} is over")
