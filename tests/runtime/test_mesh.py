"""The links between two tasks, read by the event loop and without it."""

import types

from ebbtide.protocol import peer
from ebbtide.protocol.control import TaskOrder
from ebbtide.runtime import mesh
from ebbtide.transport import sockets
from ebbtide.transport.network import Network
from tests.transport.conftest import authority, host  # noqa: F401
from tests.transport.ends import on_uvloop, until


async def pair(address, identity):
    """Two meshes that are linked, and what the loop has told the second."""
    meshes, told = [], ([], [])
    listeners = [sockets.listen(address) for _ in range(2)]
    for number, listener in enumerate(listeners):
        order, launch = TaskOrder("job-1", 1, number, "worker"), types.SimpleNamespace(identity=identity)
        task = types.SimpleNamespace(
            network=Network(), order=order, launch=launch, listener=listener, machine=str(number)
        )
        events = told[number]
        one = mesh.Mesh(task, lambda _, new, to=events: to.extend(new), id, lambda *_, to=events: to.append("lost"))
        one.places = {at: peer.Place(sockets.address_of(each), str(at)) for at, each in enumerate(listeners)}
        await one.listen()
        meshes.append(one)
    await until(lambda: meshes[0].connect([1]) and meshes[1].connect([0]))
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
    assert not sender.has_room(1)  # or a stream would pile up behind that message
    sender.post([1], peer.Failed("x" * (40 << 20)))
    sender.flush()
    assert sender._links[1].backlog < 2 << 20
    await until(lambda: len(events) == 2)


@on_uvloop
async def test_what_a_pull_does_not_take_waits_for_the_loop_and_keeps_its_order(host, authority):  # noqa: F811
    sender, receiver, events = await pair(host, authority.issue("job-1"))
    taken = []
    for message in (peer.Ready(1), peer.Proceed(2), peer.Ready(3)):
        sender.post([1], message)
    sender.flush()
    while not taken:
        receiver.pull(lambda _, message: isinstance(message, peer.Proceed) and not taken.append(message))
    assert (taken, events, receiver.needs_loop) == ([peer.Proceed(2)], [], True)
    sender._links[1].close()
    await until(lambda: "lost" in events)
    assert events == [peer.Ready(1), peer.Ready(3), "lost"] and not receiver.pull(id) and not receiver.needs_loop
