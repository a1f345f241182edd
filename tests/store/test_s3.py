"""The S3 store against servers on loopback: what the environment may not change, and what counts as missing."""

import json
import math
import os
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor, wait
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import pytest

from ebbtide.runtime.uploading import Upload
from ebbtide.store import s3, s3_endpoints
from ebbtide.store.backends import open_blobs
from ebbtide.store.blobs import BlobsError, DeniedError, MissingBlobError, S3Spec, StoreFullError
from ebbtide.store.checkpoint import CheckpointStore
from ebbtide.store.manifest import Piece
from ebbtide.transport.network import Network


class Server(ThreadingHTTPServer):
    """Notes each request, and answers it with a fixed status and S3 error code."""

    def __init__(self):
        super().__init__(("127.0.0.1", 0), Handler)
        self.url, self.requests = f"http://127.0.0.1:{self.server_port}", []
        self.status, self.code = 200, None
        self.goes_on = threading.Event()  # while it is clear, no request is answered
        self.goes_on.set()
        self.first = []  # (status, body) of the next requests, before the fixed answer

    def blobs(self, **changes):
        return open_blobs(S3Spec([self.url], "ours", "our-key", "our-secret", "our-region", **changes))


class Handler(BaseHTTPRequestHandler):
    def answer(self):
        self.rfile.read(int(self.headers.get("Content-Length", 0)))
        self.server.requests.append((self.command, self.path, self.headers))
        self.server.goes_on.wait()
        body = f"<Error><Code>{self.server.code}</Code></Error>".encode() if self.server.code else b""
        status, body = self.server.first.pop(0) if self.server.first else (self.server.status, body)
        self.send_response(status)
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


def error(status, code):
    return status, f"<Error><Code>{code}</Code></Error>".encode()


@pytest.fixture
def two_nodes(server, stranger, monkeypatch):
    """A client that asks `server` first, and never takes it for dead."""
    monkeypatch.setattr(s3, "PROBE_S", 600.0)
    monkeypatch.setattr(s3_endpoints, "SLOW_S", 0.2)
    monkeypatch.setattr(s3_endpoints, "BEARABLE_S", 0.2)
    blobs = open_blobs(S3Spec([server.url, stranger.url], "ours", "key", "secret", "region", timeout_s=600.0))
    blobs._endpoints.failed_at = {server.url: -math.inf, stranger.url: -math.inf}
    yield blobs
    server.goes_on.set()


def test_a_read_that_one_node_keeps_waiting_is_answered_by_another(two_nodes, server, stranger):
    server.goes_on.clear()
    stranger.status, stranger.code = 404, "NoSuchKey"
    with ThreadPoolExecutor() as threads:
        error = threads.submit(two_nodes.get, "key", 0, 1)
        is_answered = not wait([error], 20).not_done
        server.goes_on.set()
    assert is_answered and isinstance(error.exception(), MissingBlobError)


def test_a_slow_write_is_not_repeated_but_the_next_goes_to_another_node(two_nodes, server, stranger):
    server.goes_on.clear()
    threading.Timer(1.0, server.goes_on.set).start()
    two_nodes.put("first", [b"x"])
    assert not stranger.requests
    two_nodes.put("second", [b"x"])
    assert len(server.requests) == len(stranger.requests) == 1


def test_where_all_nodes_are_slow_the_quickest_is_asked_and_a_read_waits_longer_for_it():
    nodes = s3_endpoints.Endpoints(["a", "b", "c"])
    at_first = nodes.in_order(0.0)
    nodes.waited(5.0, at_first[0], 2.0)
    assert nodes.in_order(5.0) == at_first
    for node, waited_s in ("a", 9.0), ("b", 5.0), ("c", 4.0), ("a", 0.1):
        nodes.waited(10.0, node, waited_s)
    assert nodes.in_order(11.0) == ["c", "b", "a"] and nodes.patience_s(11.0, "b") == 10.0
    nodes.failed_at["c"] = 11.0
    assert nodes.in_order(12.0) == ["b", "a", "c"]
    assert nodes.in_order(12.0 + s3_endpoints.AVOID_S) == at_first


def test_a_request_to_slow_down_is_no_failure(server):
    server.first = [error(503, "SlowDown")] * 5
    server.blobs().put("a/b", [b"x"])
    assert len(server.requests) == 6


def test_a_head_that_is_asked_to_slow_down_is_no_failure_though_it_has_no_body(server):
    server.first = [error(503, "SlowDown")] * 6 + [error(404, "NoSuchKey")] * 2
    with pytest.raises(MissingBlobError):
        server.blobs().get("a/b")


def test_a_failed_write_of_an_upload_is_repeated_without_the_others(server):
    server.first, blobs, troubles = [(200, b""), *[error(500, "InternalError")] * 2], server.blobs(), []
    upload = Upload(lambda: blobs, Network(), troubles.append)
    CheckpointStore(upload, "j").store(1, 1, [Piece("state", 0, memoryview(b"x"))])
    paths = [path for _, path, _ in server.requests]
    assert (len(paths), len(set(paths)), len(troubles)) == (4, 2, 1)


@pytest.mark.parametrize("refusal", [(501, "NotImplemented"), (405, "MethodNotAllowed"), (400, "MissingContentMD5")])
def test_a_service_that_cannot_delete_in_bulk_is_asked_for_each_key(refusal, server):
    server.first, server.status = [error(*refusal)] * (2 if refusal[0] >= 500 else 1), 204
    server.blobs().delete(["a/b", "a/c"])
    assert sorted(path for method, path, _ in server.requests if method == "DELETE") == ["/ours/a/b", "/ours/a/c"]


ONE_KEY_DENIED = "<Error><Key>a/b</Key><Code>AccessDenied</Code><Message>Access Denied</Message></Error>"


@pytest.mark.parametrize(
    "answer", [error(403, "AccessDenied"), (200, f"<DeleteResult>{ONE_KEY_DENIED}</DeleteResult>".encode())]
)
def test_a_denial_is_told_from_an_outage(answer, server):
    server.first = [answer]
    with pytest.raises(DeniedError, match=r"cannot delete: the bucket ours at .* answers AccessDenied"):
        server.blobs().delete(["a/b"])


def test_a_session_token_goes_with_each_request(server):
    server.blobs(session_token="our-token").put("a/b", [b"x"])
    assert server.requests[0][2]["X-Amz-Security-Token"] == "our-token"


def test_a_hosts_role_gives_keys_and_new_ones_when_they_expire(server, stranger):
    for number in 1, 2:
        keys = {"AccessKeyId": f"key-{number}", "SecretAccessKey": "s", "Token": f"token-{number}"}
        expired = json.dumps(keys | {"Expiration": "2020-01-01T00:00:00Z"}).encode()
        stranger.first += [(200, b"pass"), (200, b"role"), (200, expired)]
    blobs = server.blobs(metadata_url=stranger.url)
    assert blobs._store(server.url).config["metadata_endpoint"] == stranger.url  # before anything is asked of it
    for number in 1, 2:
        blobs.put("a/b", [b"x"])
        headers = server.requests[-1][2]
        assert headers["X-Amz-Security-Token"] == f"token-{number}" and f"key-{number}/" in headers["Authorization"]
    stranger.status = 403
    with pytest.raises(BlobsError, match=stranger.url):
        blobs.put("a/b", [b"x"])
