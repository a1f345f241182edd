"""What a service logs of its event loop's errors."""

import subprocess
import sys
from unittest.mock import Mock

import pytest

from ebbtide.base.service import log_loop_error

STOPS_AS_A_REQUEST_ARRIVES = """
import asyncio, socket
from aiohttp import web
from ebbtide.base.service import run_service
from ebbtide.transport.acceptor import Acceptor
from ebbtide.transport.sockets import listen

async def serve(_):
    class Stopping(web.Server):
        def connection_made(self, *arguments):
            super().connection_made(*arguments)
            asyncio.get_running_loop().call_soon(acceptor.close)

    class Reply(web.Response):
        async def write_eof(self):
            try:
                await super().write_eof()
            except RuntimeError as error:
                print(error)
                raise

    async def answer(request):
        request.task.add_done_callback(lambda _: handled.set())
        return Reply(text="late")

    handled, listener = asyncio.Event(), listen("127.0.0.1", 0)
    with socket.create_connection(listener.getsockname()) as client:
        client.sendall(b"GET / HTTP/1.0\\r\\n\\r\\n")
        acceptor = Acceptor(listener, Stopping(answer), None)
        await handled.wait()

run_service(dict, serve)
"""


def test_a_request_that_arrives_as_the_service_stops_logs_no_traceback(tmp_path):
    (settings := tmp_path / "settings.json").write_text("{}")
    command = [sys.executable, "-c", STOPS_AS_A_REQUEST_ARRIVES, settings]
    done = subprocess.run(command, capture_output=True, text=True, timeout=60)
    assert done.returncode == 0 and "Traceback" not in done.stderr, done.stderr
    assert "the handler is closed" in done.stdout


@pytest.mark.parametrize(
    ("closing", "text", "traceback"),
    [(True, "the handler is closed", False), (False, "the handler is closed", True), (True, "a bug", True)],
)
def test_only_a_write_to_a_closed_connection_is_logged_without_a_traceback(closing, text, traceback):
    loop, transport = Mock(), Mock(is_closing=lambda: closing)
    log_loop_error(loop, {"message": "Fatal error", "transport": transport, "exception": RuntimeError(text)})
    assert loop.default_exception_handler.called == traceback
