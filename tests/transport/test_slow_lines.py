"""A transfer may take any time while its bytes keep moving, and is given up soon once they stop."""

import asyncio
import socket
import threading
import time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import pytest
from aiohttp import web
from aiohttp.test_utils import TestServer

from ebbtide.client import transport as client
from ebbtide.client.access import Access
from ebbtide.control.shell.routes import transfers
from ebbtide.store.backends import open_blobs
from ebbtide.store.blobs import BlobsError, S3Spec

PIECES, PIECE_BYTES, PAUSE_S = 160, 32 << 10, 0.05  # 8 s in all
SILENCE_S = 3.0
BODY = bytes(PIECES * PIECE_BYTES)


class Narrow(BaseHTTPRequestHandler):
    """Takes or gives `BODY` slowly, and falls silent halfway if its server `hangs`."""

    def each_piece(self):
        for number in range(PIECES):
            time.sleep(PAUSE_S)
            if self.server.hangs and number == 10:
                self.server.ended.wait()
                return
            yield

    def begin(self, status, length, **headers):
        self.send_response(status)
        for name, value in {"ETag": '"1"', "Content-Length": length, "x-amz-meta-writer": "ebbtide", **headers}.items():
            self.send_header(name, value)
        self.end_headers()

    def do_PUT(self):
        self.server.taken.append(sum(len(self.rfile.read(PIECE_BYTES)) for _ in self.each_piece()))
        self.begin(200, 0)

    def do_GET(self):
        self.begin(206, len(BODY), **{"Content-Range": f"bytes 0-{len(BODY) - 1}/{len(BODY)}"})
        for _ in self.each_piece():
            self.wfile.write(bytes(PIECE_BYTES))

    def log_message(self, *_):
        pass


@pytest.fixture
def server():
    with ThreadingHTTPServer(("127.0.0.1", 0), Narrow) as started:
        started.socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 2 * PIECE_BYTES)
        started.hangs, started.ended, started.taken = False, threading.Event(), []
        started.url = f"http://127.0.0.1:{started.server_port}"
        started.handle_error = lambda *_: None
        threading.Thread(target=started.serve_forever, args=[0.01], daemon=True).start()
        yield started
        started.ended.set()
        started.shutdown()


def bucket(server):
    return open_blobs(S3Spec([server.url], "ours", "our-key", "our-secret", "our-region", timeout_s=SILENCE_S))


def test_a_slow_write_to_s3_ends(server):
    bucket(server).put("a", [BODY])
    assert server.taken == [len(BODY)]


def test_a_slow_read_from_s3_ends(server):
    assert bucket(server).get("a", 0, len(BODY)) == BODY


@pytest.mark.parametrize("writes", [True, False])
def test_a_request_to_s3_that_falls_silent_is_given_up(server, writes):
    server.hangs, blobs = True, bucket(server)
    with pytest.raises(BlobsError):
        blobs.put("a", [BODY]) if writes else blobs.get("a", 0, len(BODY))


def test_a_slow_upload_to_the_controller_is_sent_once(server):
    client.Transport(Access([server.url], "token"), patience_s=1).request("PUT", "/v1/uploads/a/b", BODY, None)
    assert server.taken == [len(BODY)]


@pytest.mark.parametrize("keeps_reading", [True, False])
async def test_the_controller_drops_a_silent_reader_but_not_a_slow_one(keeps_reading, monkeypatch):
    monkeypatch.setattr(transfers, "SILENCE_S", SILENCE_S)
    loop = asyncio.get_running_loop()
    was_sent = loop.create_future()

    async def serve(request):
        request.transport.get_extra_info("socket").setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, PIECE_BYTES)
        response = web.StreamResponse()
        try:
            async with transfers.while_moving(request):
                await response.prepare(request)
                await response.write(BODY)
            was_sent.set_result(True)
        except transfers.BusyError:
            was_sent.set_result(False)
        return response

    app = web.Application()
    app.router.add_get("/", serve)
    async with TestServer(app, host="127.0.0.1") as served:
        with socket.socket() as reader:
            reader.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 2 * PIECE_BYTES)
            reader.connect(("127.0.0.1", served.port))
            reader.sendall(b"GET / HTTP/1.1\r\nHost: here\r\n\r\n")
            reader.setblocking(False)
            while keeps_reading and not was_sent.done():
                await loop.sock_recv(reader, PIECE_BYTES)
                await asyncio.sleep(PAUSE_S)
            assert await was_sent is keeps_reading
