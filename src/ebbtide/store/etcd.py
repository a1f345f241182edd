"""The replicated record store. Under the prefix, etcd holds:

    leader      the holder of the current leader term, who rewrites the same value as its heartbeat
    fence       the number of the leader term, and the number of its latest atomic step
    records/    the records, with the checksums of `record_checks`

Every write is a transaction with two conditions: `leader` names the writer, and `fence` is lower than the write's own
step. So neither a deposed controller nor a delayed request can change anything. Clocks decide only when a standby tries
to take over, and until when a leader answers from its memory. The standby counts the lease from when it first saw a
heartbeat, and the leader from when it sent that heartbeat, so the leader falls silent first.

A standby reads the records while it waits out a silent leader's lease. It uses that copy if its digest is still etcd's.

etcd's leases are not used. etcd renews them all whenever it elects a leader of its own, which would delay the takeover
from a dead controller.
"""

import asyncio
import contextlib
import itertools
import logging
import ssl
import time
import uuid
from collections.abc import Awaitable, Callable, Sequence
from typing import Any

import aiohttp
import msgspec
from msgspec import Struct

from ebbtide.store import etcd_gateway
from ebbtide.store.etcd_gateway import Pair, Range, TooLargeError, Transaction
from ebbtide.store.record_checks import DIGEST, CheckedTerm
from ebbtide.store.records import PREPARE_AFTER_S, DeposedError, EtcdSpec, Leadership, RecordsError, Step, prefix_end

FORMAT = 2  # 1 had no checksums
POLL_S = 0.2
HEARTBEAT_S = 0.5
ATTEMPT_S = 1.0  # for the first round of the members; each further round allows this much more
LONGEST_ATTEMPT_S = 5.0
CERTAIN_SHARE = 0.95  # of the lease; the rest allows for hosts' clocks that run at different rates

log = logging.getLogger(__name__)
Operation = dict[str, Any]


class _Holder(Struct, frozen=True):
    """The value of the `leader` key."""

    format: int
    number: int
    name: str = ""
    token: str = ""  # empty once resigned


def _now() -> float:
    """Unlike `time.monotonic`, this goes on while the host is suspended."""
    return time.clock_gettime(time.CLOCK_BOOTTIME)


def _key(spec: EtcdSpec, name: str) -> bytes:
    return f"{spec.prefix}{name}".encode()


def _put(key: bytes, value: bytes | None) -> Operation:
    return {"request_delete_range": {"key": key}} if value is None else {"request_put": {"key": key, "value": value}}


def _get(key: bytes, **options: Any) -> Operation:
    return {"request_range": {"key": key, **options}}


def _fence(term: int, step: int) -> bytes:
    return b"%020d/%020d" % (term, step)


async def _read_records(spec: EtcdSpec, run: Callable[[list[Operation]], Awaitable[Transaction]]) -> dict[str, bytes]:
    folder = _key(spec, "records/")

    async def read(start: bytes, limit: int) -> Range:
        return (await run([_get(start, range_end=prefix_end(folder), limit=limit)])).ranges[0]

    return {
        pair.key.removeprefix(folder).decode(errors="replace"): pair.value
        async for page in etcd_gateway.read_pages(read, folder)
        for pair in page
    }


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
        self,
        compare: list[Operation],
        success: list[Operation],
        failure: list[Operation],
        only: int | None = None,
        on_sending: Callable[[], object] = lambda: None,
    ) -> Transaction:
        """Retries until answered or cancelled, so it must be safe to repeat. The member `only` is asked just once."""
        self._session = session = self._session or etcd_gateway.open_session(self._context)
        request = {"compare": compare, "success": success, "failure": failure}
        if only is not None:
            return await etcd_gateway.call(
                session, self._endpoints[only], "kv/txn", request, Transaction, LONGEST_ATTEMPT_S
            )
        count = len(self._endpoints)
        for attempt in itertools.count():
            member = self._current
            seconds = min(ATTEMPT_S * (1 + attempt // count), LONGEST_ATTEMPT_S)
            on_sending()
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
        self.leader_silent_s = 0.0
        self._early: asyncio.Task[dict[str, bytes]] | None = None

    @property
    def trouble(self) -> str | None:
        return self._members.trouble

    async def has_current_format(self) -> bool:
        return any(self._decode(pair).format == FORMAT for pair in await self._read_leader())

    async def lead(self, name: str) -> Leadership:
        while True:
            last, revision = await self._wait_for_vacancy()
            holder = _Holder(FORMAT, last + 1, name, uuid.uuid4().hex)
            claim = msgspec.json.encode(holder)
            unchanged = {"key": self._leader_key, "target": "MOD", "result": "EQUAL", "mod_revision": revision}
            writes = [_put(self._leader_key, claim), _put(_key(self._spec, "fence"), _fence(holder.number, 0))]
            sent_at = _now()
            reply = await self._members.transact([unchanged], writes, [_get(self._leader_key)])
            # An earlier attempt may have won, and its reply been lost.
            if reply.succeeded or [pair.value for pair in reply.ranges[0].kvs] == [claim]:
                self._term = _LeaderTerm(self._spec, self._members, holder, sent_at)
                self._term.early, self._early = self._early, None
                return self._term

    async def close(self) -> None:
        self._read_early(False)
        if self._term is not None:
            await self._term.resign()
        await self._members.close()

    async def _wait_for_vacancy(self) -> tuple[int, int]:
        """Waits until the leader resigns or is silent. Returns its term's number and its last heartbeat's revision."""
        seen, self.leader_silent_s, asked = 0, 0.0, time.monotonic()
        while pairs := await self._read_leader():
            holder, revision, now = self._decode(pairs[0]), pairs[0].mod_revision, time.monotonic()
            # A long gap was etcd's outage or our own pause, and says little about the leader.
            self.leader_silent_s = self.leader_silent_s + min(now - asked, 2 * POLL_S) if revision == seen else 0.0
            seen, asked = revision, now
            self._read_early(self.leader_silent_s >= PREPARE_AFTER_S)
            ours_and_over = self._term is not None and self._term.holder == holder and self._term.over.is_set()
            if not holder.token or ours_and_over or self.leader_silent_s >= self._spec.lease_s:
                return holder.number, revision
            await asyncio.sleep(POLL_S)
        return 0, 0

    def _read_early(self, is_wanted: bool) -> None:
        async def read() -> dict[str, bytes]:
            with contextlib.suppress(RecordsError):  # the leader term reads again, and names the cause
                return await _read_records(self._spec, lambda page: self._members.transact([], page, []))
            return {}

        if is_wanted and self._early is None:
            self._early = asyncio.create_task(read())
        elif self._early is not None and not is_wanted:
            self._early.cancel()
            self._early = None

    async def _read_leader(self) -> list[Pair]:
        return (await self._members.transact([], [_get(self._leader_key)], [])).ranges[0].kvs

    def _decode(self, pair: Pair) -> _Holder:
        try:
            holder = msgspec.json.decode(pair.value, type=_Holder)
        except msgspec.DecodeError as error:
            raise RecordsError(f"etcd's key {pair.key!r} was not written by Ebbtide: {error}") from None
        if not 1 <= holder.format <= FORMAT:
            raise RecordsError(f"etcd holds records of format {holder.format}; expected 1 to {FORMAT}")
        return holder


class _LeaderTerm(CheckedTerm):
    """Implements `Leadership`. The first copy is that of whichever member answers, and the others are each member's."""

    def __init__(self, spec: EtcdSpec, members: _Members, holder: _Holder, claimed_at: float) -> None:
        super().__init__(copies=1 + len(spec.endpoints), least=1)
        self.holder = holder
        self.number = holder.number
        self.over = asyncio.Event()
        self.early: asyncio.Task[dict[str, bytes]] | None = None  # the records as they were read before this term
        self._spec = spec
        self._members = members
        self._leader_key = _key(spec, "leader")
        self._fence_key = _key(spec, "fence")
        self._records = _key(spec, "records/")
        self._claim = msgspec.json.encode(holder)
        self._still_leads = {"key": self._leader_key, "target": "VALUE", "result": "EQUAL", "value": self._claim}
        self._steps = 0
        self._certain_s = CERTAIN_SHARE * spec.lease_s
        self._renewed_at = self._heartbeat_sent_at = claimed_at
        self._resigned = False
        self._heartbeat = asyncio.create_task(self._send_heartbeats(spec.lease_s))

    @property
    def is_certain(self) -> bool:
        return not self.over.is_set() and _now() < self._renewed_at + self._certain_s

    async def read_copy(self, number: int) -> dict[str, bytes]:
        """We are the only writer, so the pages agree. Should those of an early copy not, its digest shows that."""
        early, self.early = self.early, None
        if early is not None:
            try:
                await asyncio.wait([early, self._heartbeat], return_when=asyncio.FIRST_COMPLETED)
            finally:
                copy = {} if early.cancel() else early.result()
            digests = (await self._transact([], [_get(self._records + DIGEST.encode())])).ranges[0].kvs
            if [pair.value for pair in digests] == [copy.get(DIGEST)]:
                return copy
        return await _read_records(
            self._spec, lambda page: self._transact([], page, only=number - 1 if number else None)
        )

    async def write_steps(self, steps: Sequence[Step]) -> None:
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
        """The term outlasts `is_certain` by a reply's delay, or an election within etcd would more often end it."""

        def sending() -> None:
            self._heartbeat_sent_at = _now()

        try:
            while True:
                async with asyncio.timeout(lease_s):
                    await asyncio.sleep(HEARTBEAT_S)
                    await self._transact([], [_put(self._leader_key, self._claim)], on_sending=sending)
                self._renewed_at = self._heartbeat_sent_at
        except (TimeoutError, DeposedError, RecordsError):
            pass
        finally:
            self.over.set()

    async def _transact(self, compare: list[Operation], operations: list[Operation], **options: Any) -> Transaction:
        """Runs a transaction on condition that this leader term lasts, and abandons it when the term ends."""
        if not self.over.is_set():
            work = asyncio.create_task(
                self._members.transact([self._still_leads, *compare], operations, [_get(self._leader_key)], **options)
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
