"""How the client finds the leader, and what it does when answers go missing."""

import json
import socket
import threading
import time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import pytest

from ebbtide.client import Access, Client, RefusedError, UnreachableError, transport

LIMITS = {"max_machines": 3, "spare_machines": 0}


@pytest.fixture
def controller():
    """Starts servers that give the listed answers in turn. None hangs up without one."""
    servers = []

    def start(*answers, after_s=0.0):
        keys, answers = [], list(answers)

        class Handler(BaseHTTPRequestHandler):
            def do_GET(self):
                self.send_response(200)
                self.end_headers()
                self.wfile.write(json.dumps({"name": "c", "leading": True, "leader": 1, "pid": 1}).encode())

            def do_POST(self):
                time.sleep(after_s)
                self.rfile.read(int(self.headers["Content-Length"]))
                keys.append(self.headers["Idempotency-Key"])
                if answer := answers.pop(0) if len(answers) > 1 else answers[0]:
                    self.send_response(answer[0])
                    self.end_headers()
                    self.wfile.write(json.dumps(answer[1]).encode())

        servers.append(ThreadingHTTPServer(("127.0.0.1", 0), Handler))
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


@pytest.fixture
def long_request(monkeypatch):
    monkeypatch.setattr(transport, "FIRST_TRY_S", 0.3)
    monkeypatch.setattr(transport, "SILENT_WAIT_S", 0.2)
    return lambda *addresses: transport.Transport(Access([*addresses], "token"), 0.5).request("POST", "/", b"", "k", 60)


def test_a_request_that_may_take_long_gives_a_paused_controller_no_more_than_the_usual_patience(
    controller, long_request
):
    began = time.monotonic()
    with socket.create_server(("127.0.0.1", 0)) as paused:
        address = f"http://127.0.0.1:{paused.getsockname()[1]}"
        assert json.loads(long_request(address, controller((200, LIMITS))[0])) == LIMITS
        with pytest.raises(UnreachableError, match="timed out"):
            long_request(address)
    assert time.monotonic() - began < 15


def test_a_leader_that_is_working_on_a_long_request_is_waited_for_and_uses_up_no_patience(controller, long_request):
    leader, keys = controller((503, {"error": "try again"}), (200, LIMITS), after_s=1.7)
    assert json.loads(long_request(leader)) == LIMITS
    assert len(keys) == 2


def test_a_leader_that_keeps_failing_slowly_is_given_up(controller, long_request):
    leader, keys = controller((503, {"error": "the store is down"}), after_s=1.2)
    with pytest.raises(UnreachableError, match="the store is down"):
        long_request(leader)
    assert len(keys) == 2
