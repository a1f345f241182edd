"""Whatever stands in for a checkpoint store is an outage, and never a store that has lost its objects."""

import os
import threading
import urllib.error
import urllib.request
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import boto3
import pytest
from moto.server import ThreadedMotoServer
from msgspec import structs

from ebbtide.job.values import checksum
from ebbtide.store import directory, disk, marks
from ebbtide.store.backends import open_blobs
from ebbtide.store.blobs import BlobsError, DirectorySpec, MissingBlobError, S3Spec, UnmarkedError
from ebbtide.store.redundancy import get_checked, put_twice

PAGE = b"<html><body>Down for maintenance</body></html>"
CALLS = [
    lambda blobs: blobs.get("jobs/a/b"),
    lambda blobs: blobs.get("jobs/a/b", 1, 2),
    lambda blobs: blobs.get("jobs/a/b", 900, 2),
    lambda blobs: blobs.keys("jobs/a/"),
    lambda blobs: blobs.sizes("jobs/a/"),
    lambda blobs: blobs.delete(["jobs/a/b"]),
    lambda blobs: blobs.space(),
]


def marked(spec, owner="ours"):
    marks.mark_regardless(spec, owner)
    return open_blobs(structs.replace(spec, owner=owner))


@pytest.fixture
def folder(tmp_path):
    return tmp_path / "store"


@pytest.fixture
def blobs(folder):
    blobs = marked(DirectorySpec(str(folder)))
    blobs.put("jobs/a/b", [bytes(1000)])
    return blobs


@pytest.mark.parametrize("stand_in", ["empty", "half copied", "another cluster's"])
def test_a_folder_without_the_mark_is_an_outage(stand_in, blobs, folder):
    folder.rename(folder.with_name("away"))
    folder.mkdir()
    if stand_in == "half copied":
        directory.create(folder)
    elif stand_in == "another cluster's":
        marked(DirectorySpec(str(folder)), "theirs")
    for call in (*CALLS, lambda blobs: blobs.put("jobs/a/c", [])):
        with pytest.raises(UnmarkedError, match="lacks owners/ours"):
            call(blobs)


def test_a_write_under_way_does_not_make_a_missing_folder_anew(blobs, folder, monkeypatch):
    write_new = disk.write_new

    def then_move(*arguments):
        write_new(*arguments)
        folder.rename(folder.with_name("away"))

    monkeypatch.setattr(disk, "write_new", then_move)
    blobs.put("jobs/new/c", [b"x"])
    assert not folder.exists() and (folder.with_name("away") / "jobs/new/c").read_bytes() == b"x"


def test_a_folder_that_is_away_for_an_instant_hides_nothing(blobs, folder, monkeypatch):
    walk = os.walk

    def while_away(*arguments, **options):
        folder.rename(folder.with_name("away"))
        found = list(walk(*arguments, **options))
        folder.with_name("away").rename(folder)
        return found

    monkeypatch.setattr(os, "walk", while_away)
    assert blobs.keys("jobs/a/") == ["jobs/a/b"]


def test_a_lost_copy_of_the_mark_and_a_lost_empty_folder_cost_nothing(blobs, folder):
    (folder / "owners/ours").unlink()
    (folder / ".drafts").rmdir()
    marks.check_mark(blobs, "ours")
    assert blobs.keys("owners/") == ["owners/ours", "owners/ours.copy"]


def test_a_file_systems_own_files_are_not_listed(blobs, folder):
    for name in ".nfs0000000004a1", "b (1)":
        (folder / "jobs/a" / name).touch()
    assert blobs.keys("jobs/a/") == list(blobs.sizes("jobs/a/")) == ["jobs/a/b"]


def test_a_deletion_is_synced(blobs, folder, monkeypatch):
    synced = []
    monkeypatch.setattr(os, "fsync", lambda fd: synced.append(os.readlink(f"/proc/self/fd/{fd}")))
    blobs.delete(["jobs/a/b"])
    assert synced == [f"{folder}/jobs/a", f"{folder}/jobs", str(folder)]


def test_drafts_are_aged_by_the_file_servers_clock(blobs, folder, monkeypatch):
    (folder / ".drafts/live").write_bytes(b"half")
    monkeypatch.setattr("time.time", lambda: 1e11)
    assert blobs.space().draft_bytes == 4


def test_an_old_folder_is_marked_only_if_it_has_an_object_that_the_records_name(folder):
    spec = directory.create(folder)
    with pytest.raises(UnmarkedError):
        marks.mark_if_ours(spec, "ours", ["jobs/a/code.zip"])
    open_blobs(spec).put("jobs/a/code.zip.copy", [b"x"])
    (folder / ".drafts").rmdir()
    marks.mark_if_ours(spec, "ours", ["archive/lost", "jobs/a/code.zip"])
    marks.check_mark(open_blobs(structs.replace(spec, owner="ours")), "ours")


class Front(ThreadingHTTPServer):
    """Passes requests on to the mock of S3, but answers those that `intercepts` picks as a static web server would."""

    def __init__(self, behind):
        super().__init__(("127.0.0.1", 0), Relay)
        self.url, self.behind = f"http://127.0.0.1:{self.server_port}", behind
        self.intercepts = lambda request: False


class Relay(BaseHTTPRequestHandler):
    def answer(self):
        sent = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        status, headers, body = self.page() if self.server.intercepts(self) else self.forward(sent)
        self.send_response(status)
        for name, value in ({"Content-Length": str(len(body))} | headers).items():
            self.send_header(name, value)
        self.end_headers()
        self.wfile.write(b"" if self.command == "HEAD" else body)

    def page(self):
        if not (asked := self.headers["Range"]):
            return 200, {}, PAGE
        first, last = map(int, asked.removeprefix("bytes=").split("-"))
        body = PAGE[first : last + 1]
        return (206, {"Content-Range": f"bytes {first}-{last}/{len(PAGE)}"}, body) if body else (416, {}, b"")

    def forward(self, sent):
        headers = {"Content-Type": "application/octet-stream", **self.headers}
        request = urllib.request.Request(self.server.behind + self.path, sent or None, headers, method=self.command)
        try:
            answer = urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request)
        except urllib.error.HTTPError as error:
            answer = error
        with answer:
            return answer.status, dict(answer.headers), answer.read()

    do_GET = do_HEAD = do_PUT = do_POST = do_DELETE = answer

    def log_message(self, *_):
        pass


@pytest.fixture(scope="module")
def mock_s3():
    server = ThreadedMotoServer("127.0.0.1", 0, verbose=False)
    server.start()
    yield f"http://127.0.0.1:{server.get_host_and_port()[1]}"
    server.stop()


@pytest.fixture
def front(mock_s3):
    with Front(mock_s3) as started:
        threading.Thread(target=started.serve_forever, args=[0.01], daemon=True).start()
        yield started
        started.shutdown()


@pytest.fixture
def bucket(mock_s3, front):
    name, keys = f"bucket-{front.server_port}", {"aws_access_key_id": "dummy", "aws_secret_access_key": "dummy"}
    boto3.client("s3", endpoint_url=mock_s3, region_name="us-east-1", **keys).create_bucket(Bucket=name)
    return S3Spec([front.url], name, "dummy", "dummy", "us-east-1")


@pytest.mark.parametrize("call", CALLS)
def test_a_web_server_that_takes_over_a_buckets_address_is_an_outage(call, bucket, front):
    blobs = marked(bucket)
    blobs.put("jobs/a/b", [bytes(1000)])
    front.intercepts = lambda request: True
    with pytest.raises(BlobsError):
        call(blobs)


def test_a_web_page_is_not_an_empty_listing(bucket, front):
    blobs = marked(bucket)
    for key in "jobs/a.x/b", "jobs/a/b", "jobs/ab/b":
        blobs.put(key, [b"x"])
    assert blobs.keys("jobs/b/") == blobs.keys("archive/") == []
    with pytest.raises(MissingBlobError):
        blobs.get("jobs/b/b")
    front.intercepts = lambda request: "prefix=" in request.path
    assert blobs.keys("jobs/a/") == ["jobs/a/b"]
    front.intercepts = lambda request: "list-type" in request.path
    with pytest.raises(BlobsError, match="not a listing"):
        blobs.keys("jobs/a/")


def test_a_sound_endpoint_answers_in_place_of_a_web_server(bucket, front, mock_s3):
    blobs, data = marked(structs.replace(bucket, endpoints=[front.url, mock_s3])), os.urandom(20)
    blobs._endpoints.failed_at[mock_s3] = 1.0  # so the front is asked first
    put_twice(blobs, "jobs/a/b", [data])
    front.intercepts = lambda request: True
    assert bytes(get_checked(blobs, "jobs/a/b", checksum([data]), 0, len(data))) == data


def test_a_bucket_without_the_mark_takes_no_write_and_is_marked_only_if_it_is_ours(bucket):
    with pytest.raises(UnmarkedError):
        open_blobs(structs.replace(bucket, owner="ours")).put("jobs/a/b", [b"x"])
    with pytest.raises(UnmarkedError):
        marks.mark_if_ours(bucket, "ours", ["jobs/a/b"])
    open_blobs(bucket).put("jobs/a/b", [b"x"])
    marks.mark_if_ours(bucket, "ours", ["jobs/a/b"])
    assert bytes(open_blobs(structs.replace(bucket, owner="ours")).get("jobs/a/b")) == b"x"


@pytest.mark.parametrize("foreign", ["logs//march.csv", "logs/a\tb"])
def test_a_strangers_odd_key_spoils_no_listing(mock_s3, bucket, foreign):
    blobs = marked(bucket)
    client = boto3.client(
        "s3", endpoint_url=mock_s3, region_name="us-east-1", aws_access_key_id="dummy", aws_secret_access_key="dummy"
    )
    client.put_object(Bucket=bucket.bucket, Key=foreign, Body=b"")
    assert blobs.keys("jobs/none/") == []
