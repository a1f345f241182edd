"""How the client finds the leader, and what it does when answers go missing."""

import json
import socket
import threading
from http.server import BaseHTTPRequestHandler, HTTPServer

import pytest

from ebbtide.client import Access, Client, RefusedError, UnreachableError, transport

LIMITS = {"max_machines": 3, "spare_machines": 0}


@pytest.fixture
def controller():
    """Starts servers that give the listed answers in turn. None hangs up without one."""
    servers = []

    def start(*answers):
        keys, answers = [], list(answers)

        class Handler(BaseHTTPRequestHandler):
            def do_POST(self):
                self.rfile.read(int(self.headers["Content-Length"]))
                keys.append(self.headers["Idempotency-Key"])
                if answer := answers.pop(0) if len(answers) > 1 else answers[0]:
                    self.send_response(answer[0])
                    self.end_headers()
                    self.wfile.write(json.dumps(answer[1]).encode())

        servers.append(HTTPServer(("127.0.0.1", 0), Handler))
        threading.Thread(target=servers[-1].serve_forever, args=(0.01,), daemon=True).start()
        return f"http://127.0.0.1:{servers[-1].server_port}", keys

    yield start
    for server in servers:
        server.shutdown()
        server.server_close()


def test_a_lost_reply_is_retried_with_the_same_key_past_a_standby(controller, tmp_path):
    standby, standby_keys = controller((503, {"error": "standing by"}))
    leader, keys = controller(None, (200, LIMITS))
    with Client(Access([standby, leader], "token"), history=tmp_path) as client:
        assert client.set_pool(max_machines=3).max_machines == 3
        assert len(keys) == 2 and len({*keys, *standby_keys}) == 1
        client.set_pool(max_machines=3)
    assert len(standby_keys) == 2, "the leader is remembered"
    assert keys[2] != keys[0]
    events = [json.loads(line) for line in next(tmp_path.iterdir()).read_text().splitlines()]
    assert [(event["e"], event["key"]) for event in events[1:3]] == [("request", keys[0]), ("reply", keys[0])]


def test_a_paused_controller_is_passed_over(controller, monkeypatch):
    monkeypatch.setattr(transport, "FIRST_TRY_S", 0.3)
    leader, _ = controller((200, LIMITS))
    with socket.create_server(("127.0.0.1", 0)) as paused:  # its kernel accepts, and nobody answers
        client = Client(Access([f"http://127.0.0.1:{paused.getsockname()[1]}", leader], "token"))
        assert client.set_pool(max_machines=3).max_machines == 3


def test_a_refusal_is_final(controller):
    address, keys = controller((400, {"error": "too many"}))
    with pytest.raises(RefusedError, match="too many"):
        Client(Access([address], "token")).set_pool(max_machines=3)
    assert len(keys) == 1


def test_giving_up_says_what_each_controller_said(controller):
    address, _ = controller((503, {"error": "standing by"}))
    with pytest.raises(UnreachableError, match=f"{address}: standing by"):
        Client(Access([address], "token"), patience_s=0.3).set_pool(max_machines=3)
