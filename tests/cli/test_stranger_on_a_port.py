"""While a controller is down, another program may take its port."""

import contextlib
import threading
from http.server import BaseHTTPRequestHandler, HTTPServer

import pytest

from ebbtide.client import ClientError, UnreachableError
from ebbtide.client.access import Access
from ebbtide.client.transport import Transport

STRANGER, LEADER, STANDBY = (401, b"who are you?"), (200, b"[]"), (503, b'{"error": "it stands by"}')


@pytest.fixture
def ask():
    """Sends one request to servers that each give a fixed reply."""

    def serve(status, body):
        class Handler(BaseHTTPRequestHandler):
            def do_GET(self):
                self.send_response(status)
                self.send_header("Content-Length", str(len(body)))
                self.end_headers()
                self.wfile.write(body)

        server = stack.enter_context(HTTPServer(("127.0.0.1", 0), Handler))
        threading.Thread(target=server.serve_forever, args=[0.01], daemon=True).start()
        stack.callback(server.shutdown)
        return f"http://127.0.0.1:{server.server_port}"

    def ask(*replies, patience_s=60.0):
        access = Access([serve(*reply) for reply in replies], "token")
        return Transport(access, patience_s).request("GET", "/v1/jobs", None, None)

    with contextlib.ExitStack() as stack:
        yield ask


def test_the_client_goes_on_to_the_leader(ask):
    assert ask(STRANGER, LEADER) == b"[]"


def test_with_no_leader_the_call_can_be_repeated(ask):
    with pytest.raises(UnreachableError, match="401, and not as a controller"):
        ask(STRANGER, STANDBY, patience_s=0.0)


def test_the_client_does_not_wait_if_no_address_is_a_controllers(ask):
    with pytest.raises(ClientError, match="401, and not as a controller") as raised:
        ask(STRANGER, STRANGER)
    assert not isinstance(raised.value, UnreachableError)
