"""The queue of callers that wait for a handshake."""

import asyncio
import socket

from ebbtide.transport import acceptor, sockets
from ebbtide.transport.acceptor import HandshakeQueue
from tests.transport.ends import End, controller, on_uvloop, until


@on_uvloop
async def test_handshakes_get_a_third_of_a_busy_loop(monkeypatch):
    queue, served, others_s = HandshakeQueue(), [], [0.0]
    monkeypatch.setattr(acceptor, "monotonic", lambda: others_s[0] + len(served) / 1024)
    for number in range(30):
        queue.enter(lambda number=number: served.append(number))
    for turn_s, expected in (8 / 1024, 4), (0.0, 5), (4 / 1024, 7), (5.0, 18):
        others_s[0] += turn_s
        await asyncio.sleep(0)
        assert served == list(range(expected))


@on_uvloop
async def test_one_caller_is_served_a_turn_and_none_that_has_left(monkeypatch):
    monkeypatch.setattr(acceptor, "monotonic", lambda: 0.0)
    queue, served = HandshakeQueue(), []
    calls = [lambda number=number: served.append(number) for number in range(4)]
    for call in calls:
        queue.enter(call)
    queue.leave(calls[1])
    for expected in ([0], [0, 2], [0, 2, 3], [0, 2, 3]):
        await asyncio.sleep(0)
        assert served == expected


@on_uvloop
async def test_more_callers_than_the_queue_holds_all_get_in(host, authority):
    server, identity = await controller(host, authority, handshake_queue=HandshakeQueue()), authority.issue("job-1")
    for number in range(100):
        End().dial(server.address, identity).link.send(b"%d" % number)
    await until(lambda: len(server.frames) == 100)
    assert sorted(map(int, server.frames)) == list(range(100))


@on_uvloop
async def test_a_waiting_caller_that_hangs_up_or_says_too_much_loses_its_place(authority, monkeypatch):
    queue = HandshakeQueue()
    monkeypatch.setattr(queue, "_schedule", lambda: None)
    address = sockets.split_address((await controller("127.0.0.1", authority, handshake_queue=queue)).address)
    with socket.create_connection(address) as leaver, socket.create_connection(address) as talker:
        leaver.send(b"x")
        talker.send(b"x")
        await until(lambda: len(queue._waiting) == 2)
        leaver.close()
        talker.sendall(bytes(40_000))
        await until(lambda: not queue._waiting)


@on_uvloop
async def test_the_queue_is_crowded_while_callers_queue_even_if_all_of_them_have_given_up(authority, monkeypatch):
    queue, clock, crowded = HandshakeQueue(), [0.0], []
    monkeypatch.setattr(acceptor, "monotonic", lambda: clock[0])
    address = sockets.split_address((await controller("127.0.0.1", authority, handshake_queue=queue)).address)
    for _ in range(100):
        socket.create_connection(address).close()
    for _ in range(40):
        clock[0] += 0.25
        await asyncio.sleep(0)
        crowded.append(queue.crowded)
    assert not any(crowded[:3]) and all(crowded[7:12]) and not any(crowded[20:])
