"""The links between two tasks, read by the event loop and without it."""

import asyncio
import contextlib
import socket
import time
import types
from unittest import mock

from ebbtide.base.trouble import Kind, Trouble
from ebbtide.job.spec import JobSpec, Limits
from ebbtide.protocol import peer
from ebbtide.protocol.control import TaskOrder
from ebbtide.runtime import mesh
from ebbtide.runtime.actions import SendPayload
from ebbtide.runtime.worker import bulk_channel
from ebbtide.transport import link, sockets
from ebbtide.transport.network import Network
from tests.transport.conftest import authority, host  # noqa: F401
from tests.transport.ends import on_uvloop, until


async def pair(address, identity, first_network=None, linked=True):
    """Two meshes that are linked, and what the loop has told the second."""
    meshes, told = [], ([], [])
    listeners = [sockets.listen(address) for _ in range(2)]
    for number, listener in enumerate(listeners):
        order, launch = TaskOrder("job-1", 1, number, "worker"), types.SimpleNamespace(identity=identity)
        task = types.SimpleNamespace(
            network=(not number and first_network) or Network(),
            order=order,
            launch=launch,
            listener=listener,
            machine=str(number),
        )
        events = told[number]
        one = mesh.Mesh(task, lambda _, new, to=events: to.extend(new), id, lambda *_, to=events: to.append("lost"))
        one.places = {at: peer.Place(sockets.address_of(each), str(at)) for at, each in enumerate(listeners)}
        await one.listen()
        meshes.append(one)
    await until(lambda: not linked or (meshes[0].connect([1]) and meshes[1].connect([0])))
    return *meshes, told[1]


@on_uvloop
async def test_a_message_may_be_longer_than_any_frame(host, authority, monkeypatch):  # noqa: F811
    monkeypatch.setattr(mesh, "SLICE_BYTES", 1000)
    sender, _, events = await pair(host, authority.issue("job-1"))
    monkeypatch.setattr("ebbtide.transport.link.MAX_FRAME_BYTES", 1100)
    messages = [peer.Failed("x" * size) for size in (1, 5000, 900, 900, 100_000, 2)]
    for message in messages:
        sender.post([1], message)
    sender.flush()
    await until(lambda: len(events) == len(messages))
    assert events == messages


@on_uvloop
async def test_a_link_is_given_no_more_than_a_slice_beyond_what_the_kernel_takes(authority, monkeypatch):  # noqa: F811
    monkeypatch.setattr(mesh, "SLICE_BYTES", 1 << 20)
    sender, _, events = await pair("127.0.0.1", authority.issue("job-1"))
    sender.post([1], peer.Ready(1))
    sender.post([1], peer.Failed("x" * (40 << 20)))
    sender.flush()
    assert sender._links[1].backlog < 2 << 20
    await until(lambda: len(events) == 2)


@on_uvloop
async def test_many_small_messages_wait_for_room_too_and_keep_their_order(authority, monkeypatch):  # noqa: F811
    monkeypatch.setattr(mesh, "SLICE_BYTES", 1 << 20)
    sender, _, events = await pair("127.0.0.1", authority.issue("job-1"))
    messages = [peer.Failed(f"{number:060000}") for number in range(700)]
    for message in messages:
        sender.post([1], message)
        sender.flush()
        assert sender._links[1].backlog < 3 << 20
    await until(lambda: len(events) == len(messages))
    assert events == messages


class NeverConnects(Network):
    async def dial_link(self, link, *address):
        await asyncio.Event().wait()


@on_uvloop
async def test_a_link_that_the_other_end_has_opened_takes_what_waits_for_a_handshake(host, authority):  # noqa: F811
    slow, quick, events = await pair(host, authority.issue("job-1"), NeverConnects(), linked=False)
    slow.post([1], peer.Ready(1))
    slow.flush()
    quick.connect([0])
    await until(lambda: events)
    assert events == [peer.Ready(1)]


@on_uvloop
async def test_a_task_whose_machine_does_not_answer_is_lost(authority, monkeypatch):  # noqa: F811
    monkeypatch.setattr(mesh, "CHECK_EVERY_S", 0.01)
    monkeypatch.setattr(sockets, "UNANSWERED_S", 0.1)
    causes = []
    cut_off, _, _ = await pair("127.0.0.1", authority.issue("job-1"), NeverConnects(), linked=False)
    cut_off._on_lost = lambda *lost: causes.append(lost)
    cut_off.connect([1])
    await until(lambda: causes)
    monkeypatch.setattr(sockets, "UNANSWERED_S", 30.0)
    linked, _, _ = await pair("127.0.0.1", authority.issue("job-1"))
    linked._on_lost = cut_off._on_lost
    monkeypatch.setattr(link, "is_unanswered", lambda connection, for_s: True)
    await until(lambda: len(causes) == 2)
    assert causes[0] == (1, Trouble("its machine does not answer", Kind.UNREACHABLE))


@on_uvloop
async def test_a_task_that_is_paused_in_mid_handshake_is_waited_for(authority, monkeypatch):  # noqa: F811
    limits = []
    monkeypatch.setattr(mesh, "Server", lambda *args, **options: limits.append(options["handshake_s"]))
    await pair("127.0.0.1", authority.issue("job-1"), linked=False)
    assert min(limits) > 10 * JobSpec("j", "", {}, 1, Limits(1, 1, 1), "fixed").stall_s


def test_a_peer_that_only_does_not_read_still_counts_as_answering():
    with sockets.listen("127.0.0.1") as listener, socket.create_connection(listener.getsockname()) as sender:
        sender.setblocking(False)
        with contextlib.suppress(BlockingIOError):
            while True:
                sender.send(bytes(1 << 16))
        for _ in range(100):
            time.sleep(0.01)
            assert not sockets.is_unanswered(sender, 0.0)
        assert sockets.moved_bytes(sender) > 1 << 14


@on_uvloop
async def test_a_block_on_its_way_waits_for_a_worker_that_is_paused(monkeypatch):
    limits, place = [], peer.Place("127.0.0.1:1", "there")
    for end in ("BulkListener", "BulkSender"):
        monkeypatch.setattr(bulk_channel, end, lambda *_, stall_s, **__: limits.append(stall_s) or mock.Mock())
    channel = bulk_channel.BulkChannel(mock.MagicMock(), mock.Mock(places={1: place}), print, print)
    channel.send(SendPayload(1, peer.Prefetch(1, 0), []))
    monkeypatch.setattr(channel, "send", print)
    channel.on_port(1, 0)
    channel.on_port(1, 2)
    assert len(limits) == 2 and min(limits) > 10 * JobSpec("j", "", {}, 1, Limits(1, 1, 1), "fixed").stall_s
