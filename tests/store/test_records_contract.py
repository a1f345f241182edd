"""What every record store promises."""

import asyncio
import contextlib
import signal
import sys
import uuid
from collections.abc import AsyncIterator, Callable
from pathlib import Path

import msgspec
import pytest

from ebbtide.store import etcd, sqlite, sqlite_files
from ebbtide.store.backends import open_records
from ebbtide.store.records import DeposedError, Records, RecordsSpec, SqliteSpec

LEASE_S = 2.0

# Leads, then commits a counter for ever, printing each value that was confirmed.
COUNTER = """
import asyncio, itertools, sys, msgspec
from ebbtide.store import sqlite
from ebbtide.store.backends import *
from ebbtide.store.records import *

async def main():
    records = open_records(msgspec.json.decode(sys.argv[1], type=RecordsSpec))
    term = await records.lead("counter")
    try:
        for n in itertools.count(1):
            await term.commit({f"n/{i}": str(n).encode() for i in range(100)})
            print(n, flush=True)
    except DeposedError:
        await term.deposed()
        await records.close()

asyncio.run(main())
"""


@pytest.fixture(params=["sqlite", "etcd"])
def spec(request: pytest.FixtureRequest, tmp_path: Path) -> RecordsSpec:
    if request.param == "sqlite":
        return SqliteSpec(sqlite.create(tmp_path / "odd ?name#" / "records").path, LEASE_S)
    shared = request.getfixturevalue("etcd").stores.records
    return msgspec.structs.replace(shared, prefix=f"{uuid.uuid4().hex}/", lease_s=LEASE_S)


@pytest.fixture
async def controller(spec: RecordsSpec) -> AsyncIterator[Callable[..., Records]]:
    async with contextlib.AsyncExitStack() as stack:

        def another(lease_s: float = LEASE_S) -> Records:
            records = open_records(msgspec.structs.replace(spec, lease_s=lease_s))
            stack.push_async_callback(records.close)
            return records

        yield another


@pytest.fixture
async def counter(spec: RecordsSpec) -> AsyncIterator[asyncio.subprocess.Process]:
    process = await asyncio.create_subprocess_exec(
        sys.executable, "-c", COUNTER, msgspec.json.encode(spec), stdout=asyncio.subprocess.PIPE
    )
    assert process.stdout is not None
    for _ in range(10):
        assert await process.stdout.readline()
    yield process
    with contextlib.suppress(ProcessLookupError):
        process.kill()
    await process.wait()


async def last_confirmed(counter: asyncio.subprocess.Process) -> int:
    output, _ = await counter.communicate()
    return int([b"10", *output.split()][-1])


async def test_a_successor_has_the_writes_and_a_higher_number(controller):
    first = await controller().lead("first")
    await first.commit({"a/1": b"one", "a/2": b"two", "a/empty": b"", "b/1": bytes(range(256))})
    await first.commit({"a/2": None, "a/never": None, "a/1": b"again"})
    await first.resign()
    second = await controller().lead("second")
    assert second.number > first.number
    assert await second.load("") == {"a/1": b"again", "a/empty": b"", "b/1": bytes(range(256))}


async def test_prefixes_are_plain_text(controller):
    term = await controller().lead("only")
    keys = ["a%/1", "a_/1", "ab/1", "a/1", "A/1", "a/\U0010ffff", "a0", "'; DROP TABLE records; --", "leader", "fence"]
    await term.commit(dict.fromkeys(keys, b"x"))
    for prefix in ["a%", "a_", "a/", "'", "l", "missing/", ""]:
        assert set(await term.load(prefix)) == {key for key in keys if key.startswith(prefix)}


async def test_more_than_a_step_and_more_than_a_page(controller):
    term = await controller().lead("only")
    writes = {f"small/{i}": str(i).encode() for i in range(1234)} | {
        f"large/{i}": bytes([i]) * 900_000 for i in range(7)
    }
    await term.commit(writes)
    assert await term.load("") == writes


async def test_an_oversized_record_is_refused_whole(controller):
    term = await controller().lead("only")
    with pytest.raises(ValueError, match="huge"):
        await term.commit({"fine": b"x", "huge": bytes(1 << 20)})
    assert await term.load("") == {}


async def test_a_cancelled_commit_never_lands_after_a_later_one(controller):
    term = await controller().lead("only")
    for delay in range(20):
        abandoned = asyncio.create_task(term.commit({"key": b"abandoned", "padding": bytes(200_000)}))
        await asyncio.sleep(delay / 4000)
        abandoned.cancel()
        await term.commit({"key": b"later"})
        await asyncio.sleep(0.02)
        assert await term.load("key") == {"key": b"later"}


async def test_standbys_wait_for_a_live_leader_and_one_succeeds_it(controller):
    leader = await controller().lead("leader")
    standbys = [asyncio.create_task(controller().lead(f"standby-{i}")) for i in range(3)]
    assert not (await asyncio.wait(standbys, timeout=1.5 * LEASE_S))[0]
    await leader.commit({"still": b"here"})
    await leader.resign()
    await asyncio.wait(standbys, return_when=asyncio.FIRST_COMPLETED)
    winners, losers = await asyncio.wait(standbys, timeout=0.5)
    for loser in losers:
        loser.cancel()
    assert len(winners) == 1
    await leader.deposed()
    with pytest.raises(DeposedError):
        await leader.commit({"too": b"late"})
    assert await winners.pop().result().load("") == {"still": b"here"}


async def test_a_killed_leader_is_succeeded_with_whole_commits(controller, counter):
    counter.kill()
    confirmed = await last_confirmed(counter)
    (value,) = set((await (await controller().lead("standby")).load("n/")).values())
    assert int(value) in (confirmed, confirmed + 1)


async def test_a_paused_leader_is_succeeded_and_changes_nothing_when_it_wakes(controller, counter):
    counter.send_signal(signal.SIGSTOP)
    successor = await controller().lead("standby")
    inherited = await successor.load("n/")
    counter.send_signal(signal.SIGCONT)
    confirmed = await last_confirmed(counter)
    assert counter.returncode == 0
    (value,) = set(inherited.values())
    assert int(value) in (confirmed, confirmed + 1)
    assert await successor.load("n/") == inherited


@pytest.mark.parametrize("spec", ["etcd"], indirect=True)
async def test_a_leader_that_has_not_heard_of_its_successor_writes_nothing(controller):
    """The store itself must refuse, since no timer can: the successor here is too impatient for any heartbeat."""
    first = await controller().lead("first")
    second = await controller(lease_s=0.001).lead("second")
    with pytest.raises(DeposedError):
        await first.commit({"late": b"1"})
    await second.resign()
    assert await (await controller().lead("third")).load("") == {}


async def test_another_format_is_told_without_converting_it(controller, monkeypatch):
    await (await controller().lead("first")).resign()
    with monkeypatch.context() as next_release:
        for backend in etcd, sqlite_files:
            next_release.setattr(backend, "FORMAT", backend.FORMAT + 1)
        assert not await controller().has_current_format()
    assert await controller().has_current_format()
