"""One caller can keep others from being served."""

import asyncio
import http.client
import io
import logging
import resource
import socket
from contextlib import ExitStack, suppress
from types import SimpleNamespace

import pytest

from ebbtide.client.transport import _read_whole
from ebbtide.control.core.requests.refusals import ConflictError
from ebbtide.control.shell.routes.transfers import AT_ONCE, slot
from ebbtide.transport.acceptor import Acceptor
from tests.control.world import World
from tests.known_issues.shown import Shown, expect
from tests.snapshot.hosts import HOSTS


def known(reason):
    return pytest.mark.xfail(strict=True, raises=Shown, reason=reason)


@known("turns are not counted by caller")
async def test_one_callers_slow_transfers_leave_a_turn_for_another():
    for _ in range(AT_ONCE["chunk"]):
        await slot("chunk").acquire()
    expect(not slot("chunk").locked(), "one caller holds every turn")


async def can_open_a_file_beside_many_callers():
    with ExitStack() as stack:
        listener = socket.create_server(("127.0.0.1", 0))
        stack.callback(Acceptor(listener, asyncio.Protocol).close)
        callers = [stack.enter_context(socket.create_connection(listener.getsockname())) for _ in range(64)]
        limits = resource.getrlimit(resource.RLIMIT_NOFILE)
        resource.setrlimit(resource.RLIMIT_NOFILE, (callers[-1].fileno() + 32, limits[1]))
        stack.callback(resource.setrlimit, resource.RLIMIT_NOFILE, limits)
        logging.disable()
        for _ in range(200):
            await asyncio.sleep(0)
        with suppress(OSError), open("/dev/null"):
            return True
        return False


@known("connections are accepted until no descriptor is left")
def test_many_followers_leave_a_controller_a_descriptor_for_its_records():
    expect(HOSTS["root"].run(can_open_a_file_beside_many_callers), "callers hold them all")


@known("new work is refused only once every job has stopped")
def test_down_refuses_new_jobs_while_running_ones_save():
    (world := World()).start()
    world.run(10)
    world.commands.pool.tear_down(world.now, world.key(), True, set())
    world.commands.pool.close(world.now + 60)
    with suppress(ConflictError):
        world.submit()
        raise Shown("it has taken another job")


@known("http.client takes the end of the stream for the end of the headers")
def test_a_reply_that_is_cut_within_its_headers_is_no_answer():
    line = SimpleNamespace(makefile=lambda _: io.BytesIO(b"HTTP/1.1 200 OK\r\nServer: Pyth"))
    with suppress(http.client.HTTPException):
        (response := http.client.HTTPResponse(line)).begin()
        raise Shown(f"it passes for {_read_whole(response)!r}")
