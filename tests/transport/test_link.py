"""Links deliver frames whole and in order, and only between the right peers."""

import asyncio
import contextlib
import os
import random
import select
import socket
import time

import pytest
import uvloop
from msgspec.structs import replace

from ebbtide.transport import handshake, link, sockets
from ebbtide.transport.authority import Authority
from ebbtide.transport.framing import LENGTH
from ebbtide.transport.link import Server
from ebbtide.transport.network import Network
from tests.transport.ends import End, controller, on_uvloop, until


@pytest.mark.parametrize("large_records", [False, True])
@on_uvloop
async def test_frames_arrive_whole_and_in_order_and_a_close_comes_after_them(host, authority, large_records):
    server = await controller(host, authority, large_records=large_records)
    client = End().dial(server.address, authority.issue("job-1"), large_records=large_records)
    sizes = [0, 1, 3, 65535, 65536, 9_000_000, *(random.Random(size).randrange(40_000) for size in range(300))]
    frames = [os.urandom(size) for size in sizes]
    for frame in frames:
        client.link.send(frame)
    await until(lambda: len(server.frames) == len(frames))
    assert server.frames == frames
    assert (server.link.name, server.link.label) == ("job-1", "a label")
    for end in (server, client):
        assert bool(end.link._tunnel or end.link._encrypter) == (host != "127.0.0.1")

    for frame in frames:
        server.link.send(frame)
    server.link.close()
    server.link.send(b"too late")
    await until(lambda: client.closes)
    assert client.frames == frames
    assert (len(client.closes), server.closes) == (1, [])


@on_uvloop
async def test_frames_survive_being_split_anywhere(authority):
    server = await controller("127.0.0.1", authority)
    End().dial(server.address, authority.issue("job-1"))
    await until(lambda: server.link)
    frames = [b"", b"a", b"", b"hello", b""]
    wire = b"".join(LENGTH.pack(len(frame)) + frame for frame in frames)
    for step in range(1, len(wire)):
        server.frames.clear()
        for start in range(0, len(wire), step):
            server.link.data_received(wire[start : start + step])
        assert server.frames == frames


@on_uvloop
async def test_a_frame_leaves_before_the_loop_turns_again(host, authority):
    server = await controller(host, authority)
    client = End().dial(server.address, authority.issue("job-1"))
    await until(lambda: server.link)
    client.link.send(b"an edge")
    poller = select.poll()
    poller.register(server.link._transport.get_extra_info("socket").fileno(), select.POLLIN)
    assert [events for _, events in poller.poll(5000)] == [select.POLLIN]


@pytest.mark.parametrize("case", ["another job", "a borrowed name", "another deployment", "another listener"])
@on_uvloop
async def test_only_a_jobs_own_processes_join_it(host, authority, case):
    ours, other = authority.issue("job-1"), authority.issue("job-2")
    server = await End().serve(host, ours, handshake.only(ours), target="task 3")
    identity, target = {
        "another job": (other, "task 3"),
        "a borrowed name": (replace(other, name="job-1"), "task 3"),
        "another deployment": (Authority.create().issue("job-1"), "task 3"),
        "another listener": (ours, "task 4"),
    }[case]
    client = End().dial(server.address, identity, server="job-1", target=target)
    client.link.send(b"let me in")
    await until(lambda: client.closes)
    assert (server.link, server.frames) == (None, [])
    End().dial(server.address, ours, server="job-1", target="task 3")
    await until(lambda: server.link)


@on_uvloop
async def test_a_job_can_neither_pass_for_a_machine_nor_pose_as_the_controller(host, authority):
    job, machine = authority.issue("job-1"), authority.issue("launch-1")
    real = await controller(host, authority)
    client = End().dial(real.address, replace(job, name=machine.name))
    await until(lambda: client.closes)
    assert real.link is None

    fake = await End().serve(host, job, lambda name: job.secret)
    opened = []
    client = End().dial(fake.address, machine, on_open=lambda: opened.append(True))
    client.link.send(b"a report")
    await until(lambda: client.closes)
    assert (opened, fake.frames) == ([], [])
    assert ("Hostname mismatch" in client.closes[0]) == (host != "127.0.0.1")


def test_a_recorded_relayed_or_echoed_handshake_proves_nothing(authority):
    def answer(hello, route="a route"):
        return handshake.Answering(hello, authority.secret_for, "controller", route)

    dialling = handshake.Dialling(authority.issue("job-1"), "controller", "a route", "", False)
    first = answer(dialling.hello)
    seal = dialling.seal(first.welcome)
    first.accept(seal)
    for attempt in [
        lambda: answer(dialling.hello).accept(seal),
        lambda: answer(dialling.hello, "another route"),
        lambda: answer(dialling.hello, None),
        lambda: first.accept(first.welcome[-32:]),
        lambda: dialling.seal(bytes(48)),
        lambda: answer(b"\x91" * 1000),
    ]:
        with pytest.raises(handshake.RefusedError):
            attempt()


@pytest.mark.parametrize("junk", [b"GET / HTTP/1.1\r\n\r\n", LENGTH.pack(1025) + b"x", b"\2\0\0\0\xc1\xc1"])
@on_uvloop
async def test_a_stranger_is_dropped_before_it_can_send_much(host, authority, junk):
    server = await controller(host, authority)
    reader, writer = await asyncio.open_connection(*sockets.split_address(server.address))
    writer.write(junk)
    assert await reader.read() == b""
    assert not server.server.handshakes


@on_uvloop
async def test_silent_strangers_are_limited_in_time_and_number(host, authority, monkeypatch):
    monkeypatch.setattr(link, "MAX_HANDSHAKES", 3)
    hasty, patient = await controller(host, authority, handshake_s=0.2), await controller(host, authority)
    reader, _writer = await asyncio.open_connection(*sockets.split_address(hasty.address))
    assert await reader.read() == b""

    strangers = [await asyncio.open_connection(*sockets.split_address(patient.address)) for _ in range(3)]
    End().dial(patient.address, authority.issue("job-1"))
    await until(lambda: patient.link)
    assert await strangers[0][0].read() == b""


@on_uvloop
async def test_a_listeners_own_busy_time_does_not_time_a_dialler_out(host, authority):
    server = await controller(host, authority, handshake_s=0.5)
    client = End().dial(server.address, authority.issue("job-1"))
    while not server.server.handshakes:
        await asyncio.sleep(0)
    time.sleep(1)
    await until(lambda: server.link or client.closes)
    assert client.closes == []


@on_uvloop
async def test_a_frame_over_the_limit_ends_the_link_with_the_reason(host, authority):
    server = await controller(host, authority, max_frame=100)
    client = End().dial(server.address, authority.issue("job-1"))
    client.link.send(bytes(100))
    client.link.send(bytes(101))
    await until(lambda: server.closes)
    assert (server.frames, server.closes) == ([bytes(100)], ["a frame of 101 bytes is over the limit of 100"])


@on_uvloop
async def test_a_refused_dial_is_reported_later_and_an_abandoned_one_never(authority):
    server = await controller("127.0.0.1", authority, admitting=lambda: False)
    abandoned = End().dial(server.address, authority.issue("job-1"))
    abandoned.link.close()
    refused = End().dial(server.address, authority.issue("job-1"))
    assert refused.closes == []
    await until(lambda: refused.closes)
    assert abandoned.closes == []
    with pytest.raises(ValueError, match="host:port"):
        End().dial("127.0.0.1", authority.issue("job-1"))


@on_uvloop
async def test_a_cut_cable_holds_everything_in_order_except_within_the_machine(host, authority, simulated):
    server, neighbour = await controller(host, authority, simulated), await controller(host, authority, simulated)
    client = End(simulated).dial(server.address, authority.issue("job-1"))
    await until(lambda: server.link)
    client.link.send(b"in flight")
    simulated.cut(True)
    client.link.send(b"held")
    client.link.close()
    End(simulated).dial(neighbour.address, authority.issue("job-1"), machine_local=True).link.send(b"local")
    await until(lambda: neighbour.frames)
    await asyncio.sleep(0.2)
    assert (server.frames, server.closes) == ([], [])
    simulated.cut(False)
    await until(lambda: server.closes)
    assert server.frames == [b"in flight", b"held"]


@pytest.mark.parametrize("cut_end", ["dialler", "listener"])
@on_uvloop
async def test_a_cable_that_is_cut_at_one_end_holds_both_directions(host, authority, simulated, cut_end):
    server = await controller(host, authority, simulated if cut_end == "listener" else None)
    client = End(simulated if cut_end == "dialler" else None).dial(server.address, authority.issue("job-1"))
    await until(lambda: server.link)
    isolated, other = (client, server) if cut_end == "dialler" else (server, client)
    simulated.cut(True)
    isolated.link.send(b"out")
    other.link.send(b"in")
    assert isolated.link.backlog
    await asyncio.sleep(0.2)
    assert isolated.frames == other.frames == []
    simulated.cut(False)
    await until(lambda: isolated.frames and other.frames)
    assert (isolated.frames, other.frames, isolated.link.backlog) == ([b"in"], [b"out"], 0)


def test_a_busy_listener_accepts_many_connections_in_each_turn() -> None:
    async def check() -> None:
        listener, seen = socket.create_server(("127.0.0.1", 0)), []
        address, identity = listener.getsockname(), Authority.create().issue("controller")
        server = Server(
            listener,
            identity,
            Network(),
            target="controller",
            secret_for=lambda _: None,
            on_link=lambda _: None,
            admitting=lambda: bool(seen.append(None)),
        )
        with contextlib.ExitStack() as stack:
            for _ in range(100):
                stack.enter_context(socket.create_connection(address))
            for _ in range(20):
                await asyncio.sleep(0)
            server.close()
        assert len(seen) == 100

    uvloop.run(check())
