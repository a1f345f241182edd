"""The link to whichever controller leads."""

import asyncio

from ebbtide.transport import sockets, uplink
from ebbtide.transport.network import Network
from tests.transport.ends import controller, on_uvloop, until


async def lead(end, word):
    while True:
        if end.link:
            end.link.send(word)
        await asyncio.sleep(0.01)


@on_uvloop
async def test_an_uplink_finds_the_leader_and_follows_a_takeover_from_a_silent_or_a_dead_one(
    host, authority, monkeypatch
):
    monkeypatch.setattr(uplink, "TICK_S", 0.1)
    leads = {"first"}
    first = await controller(host, authority, admitting=lambda: "first" in leads)
    second = await controller(host, authority, admitting=lambda: "second" in leads)
    heard = []
    with sockets.listen(host) as frozen:  # accepts, as the kernel does for a paused process, and never answers
        addresses = [sockets.address_of(frozen), second.address, first.address]
        up = uplink.Uplink(
            addresses, authority.issue("launch-1"), Network(), "m-1", heard.append, lambda: up.send(b"my view")
        )
        up.send(b"dropped")
        speaking = asyncio.create_task(lead(first, b"first"))
        await until(lambda: heard and first.frames)
        assert (up.heard, first.frames[0], first.link.label) == (True, b"my view", "m-1")

        speaking.cancel()
        leads = {"second"}
        speaking = asyncio.create_task(lead(second, b"second"))
        await until(lambda: heard[-1] == b"second" and first.closes)

        leads = {"first"}
        second.link.close()
        speaking = asyncio.gather(speaking, lead(first, b"first"))
        await until(lambda: heard[-1] == b"first")
        up.close()
        speaking.cancel()


@on_uvloop
async def test_a_deposed_leaders_last_message_does_not_cut_its_successor_off(host, authority, monkeypatch):
    """The successor has heard from us, so it would take any further silence for our death."""
    monkeypatch.setattr(uplink, "TICK_S", 0.1)
    monkeypatch.setattr(uplink, "DROP_AFTER_TICKS", 1000)
    leads, heard = {"old"}, []
    old = await controller(host, authority, admitting=lambda: "old" in leads)
    new = await controller(host, authority, admitting=lambda: "new" in leads)
    up = uplink.Uplink(
        [old.address, new.address], authority.issue("launch-1"), Network(), "m", heard.append, lambda: up.send(b"hi")
    )
    await until(lambda: old.frames)
    old.link.send(b"first")
    await until(lambda: heard)
    leads = {"new"}
    await until(lambda: new.frames)
    old.link.send(b"last")
    await until(lambda: b"last" in heard)
    up.send(b"a heartbeat")
    await until(lambda: b"a heartbeat" in new.frames or new.closes)
    assert not new.closes
    up.close()


@on_uvloop
async def test_a_standby_that_comes_to_lead_gets_a_full_report_on_the_link_that_it_has_held(host, authority):
    standby, heard = await controller(host, authority), []
    up = uplink.Uplink(
        [standby.address], authority.issue("launch-1"), Network(), "m-1", heard.append, lambda: up.send(b"my view")
    )
    await until(lambda: standby.frames)
    standby.link.send(uplink.REPORT_NOW)
    await until(lambda: len(standby.frames) == 2)
    assert (standby.frames, heard, up.heard) == ([b"my view"] * 2, [], False)
    up.close()
