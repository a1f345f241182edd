"""The S3 store against servers on loopback: what the environment may not change, and what counts as missing."""

import os
import subprocess
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import pytest

from ebbtide.store.blobs import BlobsError, MissingBlobError, S3Spec, StoreFullError, open_blobs


class Server(ThreadingHTTPServer):
    """Notes each request, and answers it with a fixed status and S3 error code."""

    def __init__(self):
        super().__init__(("127.0.0.1", 0), Handler)
        self.url, self.requests = f"http://127.0.0.1:{self.server_port}", []
        self.status, self.code = 200, None

    def blobs(self):
        return open_blobs(S3Spec([self.url], "ours", "our-key", "our-secret", "our-region"))


class Handler(BaseHTTPRequestHandler):
    def answer(self):
        self.rfile.read(int(self.headers.get("Content-Length", 0)))
        self.server.requests.append((self.command, self.path, self.headers))
        body = f"<Error><Code>{self.server.code}</Code></Error>".encode() if self.server.code else b""
        self.send_response(self.server.status)
        self.send_header("ETag", '"1"')
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(b"" if self.command == "HEAD" else body)

    do_GET = do_HEAD = do_PUT = do_POST = do_DELETE = do_CONNECT = answer

    def log_message(self, *_):
        pass


def serve():
    with Server() as started:
        threading.Thread(target=started.serve_forever, args=[0.01], daemon=True).start()
        yield started
        started.shutdown()


server = pytest.fixture(serve, name="server")
stranger = pytest.fixture(serve, name="stranger")


@pytest.mark.parametrize(
    "name, value",
    [
        *((name, "STRANGER") for name in ("AWS_ENDPOINT_URL_S3", "AWS_ENDPOINT_URL", "AWS_ENDPOINT", "AWS_PROXY_URL")),
        *((name, "STRANGER") for name in ("HTTP_PROXY", "http_proxy", "ALL_PROXY", "all_proxy")),
        ("AWS_VIRTUAL_HOSTED_STYLE_REQUEST", "true"),
        ("AWS_BUCKET", "theirs"),
        ("AWS_REGION", "their-region"),
        ("AWS_ACCESS_KEY_ID", "their-key"),
        ("AWS_SESSION_TOKEN", "their-token"),
        ("AWS_SKIP_SIGNATURE", "true"),
        ("AWS_SERVER_SIDE_ENCRYPTION", "aws:kms"),
        ("AWS_REQUEST_PAYER", "true"),
        ("AWS_CHECKSUM_ALGORITHM", "nonsense"),
    ],
)
def test_the_environment_changes_nothing_and_stays_as_it_was(name, value, server, stranger, monkeypatch):
    for unset in "NO_PROXY", "no_proxy":
        monkeypatch.delenv(unset, raising=False)
    server.blobs().put("a/b", [b"x"])
    monkeypatch.setenv(name, value := value.replace("STRANGER", stranger.url))
    server.blobs().put("a/b", [b"x"])
    assert not stranger.requests
    (_, _, plain), (method, path, headers) = server.requests
    assert (method, path, sorted(headers)) == ("PUT", "/ours/a/b", sorted(plain))
    assert "Credential=our-key/" in headers["Authorization"] and "/our-region/" in headers["Authorization"]
    assert os.environ[name] == subprocess.check_output(["printenv", name], text=True).strip() == value


READS = [lambda blobs: blobs.get("a/b"), lambda blobs: blobs.get("a/b", 3, 5)]
OTHERS = [lambda blobs: blobs.put("a/b", [b"x"]), lambda blobs: blobs.keys("a/"), lambda blobs: blobs.delete(["a/b"])]


@pytest.mark.parametrize("call", READS + OTHERS)
def test_a_missing_bucket_is_named_as_that(call, server):
    server.status, server.code = 404, "NoSuchBucket"
    with pytest.raises(BlobsError, match=f"the bucket ours does not exist at {server.url}"):
        call(server.blobs())


@pytest.mark.parametrize("read", READS)
@pytest.mark.parametrize(
    "status, code, raised", [(404, "NoSuchKey", MissingBlobError), (404, None, BlobsError), (403, "Denied", BlobsError)]
)
def test_an_object_is_missing_only_if_the_server_says_just_that(read, status, code, raised, server):
    server.status, server.code = status, code
    with pytest.raises(raised):
        read(server.blobs())


@pytest.mark.parametrize("status, code, full", [(507, None, True), (403, "QuotaExceeded", True), (503, None, False)])
def test_a_full_store_is_told_from_an_outage(status, code, full, server):
    server.status, server.code = status, code
    with pytest.raises(BlobsError) as raised:
        server.blobs().put("a/b", [b"x"])
    assert isinstance(raised.value, StoreFullError) == full


def test_an_ordinary_server_does_not_tell_its_space(server):
    server.status, server.code = 404, "NoSuchKey"
    assert server.blobs().space() is None
