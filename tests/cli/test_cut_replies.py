"""A proxy may pass on the first part of a reply as if it were all."""

import http.client
import threading
from contextlib import closing, contextmanager
from http.server import BaseHTTPRequestHandler, HTTPServer
from urllib.parse import urlsplit

import msgspec
import pytest

from ebbtide.client import RefusedError
from ebbtide.client.access import Access, read_access
from ebbtide.client.transport import Transport
from tests.conftest import run_command
from tests.job.test_shipping import JOB


@contextmanager
def answered_with(status, kind, replies):
    class Proxy(BaseHTTPRequestHandler):
        def do_GET(self):
            self.send_response(status)
            self.send_header("Content-Type", f"application/{kind}")
            self.end_headers()
            self.wfile.write(replies.pop(0))

    with HTTPServer(("127.0.0.1", 0), Proxy) as server:
        threading.Thread(target=server.serve_forever, args=(0.01,), daemon=True).start()
        try:
            yield Transport(Access([f"http://127.0.0.1:{server.server_port}"], "token"), 30)
        finally:
            server.shutdown()


@pytest.mark.parametrize(("kind", "size"), [("json", None), ("octet-stream", 9)])
def test_a_part_of_a_reply_is_asked_for_again(kind, size):
    with answered_with(200, kind, [b"", b"[1, 2", b"[1, 2, 3]"]) as transport:
        assert transport.request("GET", "/", None, None, size=size) == b"[1, 2, 3]"


def test_a_part_of_a_refusal_is_asked_for_again():
    refusal = b'{"error": "there is no such job"}'
    with answered_with(404, "json", [b"", refusal[:9], refusal]) as transport, pytest.raises(RefusedError):
        transport.request("GET", "/", None, None)


def test_a_batch_is_started_though_its_first_reply_is_lost(shared_cluster, tmp_path):
    with shared_cluster.client() as client:
        pool = msgspec.json.encode(client.pool())
    (tmp_path / "job.sh").write_text("exit 7")
    with answered_with(200, "json", [b"", pool]) as transport:
        (tmp_path / "client.json").write_bytes(msgspec.json.encode(transport.access))
        run_command("batch", "--cluster", "client.json", "--wait", "job.sh", cwd=tmp_path, status=7)


def test_a_blocks_state_comes_with_its_length(shared_cluster, tmp_path):
    (tmp_path / "job.py").write_text(JOB)
    with shared_cluster.client() as client:
        job = client.wait(client.submit(f"{tmp_path}/job.py:Solver").id, 120).id
    access = read_access(shared_cluster.directory)
    with closing(http.client.HTTPConnection(urlsplit(client.dashboard_url()).netloc)) as connection:
        connection.request("GET", f"/v1/jobs/{job}/blocks/0", headers={"Authorization": f"Bearer {access.token}"})
        response = connection.getresponse()
        assert (response.status, response.length) == (200, len(response.read()))
