"""Faults of the stores that are still open."""

import asyncio
import os
import sqlite3
from contextlib import closing

import boto3
import pytest
from moto.s3.models import S3Backend

from ebbtide.base.tomlfile import from_table
from ebbtide.cluster import ClusterConfig, ConfigError, configure
from ebbtide.store import directory
from ebbtide.store.backends import open_blobs
from ebbtide.store.mapped_files import store_for_all_jobs
from ebbtide.store.servers.garage import disk_state
from ebbtide.store.servers.garage.flushing import Flushed, Flusher
from ebbtide.store.servers.garage.layout import Layout, Version
from tests.cluster.test_store_ports import plan_of
from tests.conftest import copy_of
from tests.known_issues.shown import Shown, expect
from tests.rank import jobs
from tests.store.rig import PATIENCE_S, eventually
from tests.store.test_garage_nodes import through
from tests.store.test_garage_under_load import NEVER_S, garage, writes_are_held_by  # noqa: F401
from tests.store.test_images import library
from tests.store.test_mapped_files import bytes_read_by, erase, save
from tests.store.test_marks import bucket, front, marked, mock_s3  # noqa: F401


@pytest.mark.xfail(strict=True, raises=Shown, reason="a silent node is waited for until `rpc_timeout_s`")
def test_a_silent_garage_node_delays_no_request(garage):  # noqa: F811
    for number in range(3):  # each node asks only one of the others at first
        others = [through(garage, other) for other in range(3) if other != number]
        expect(not writes_are_held_by(garage.server_pid(number), others, 8), f"a write waits for node {number}")


@pytest.mark.xfail(strict=True, raises=Shown, reason="each write has a round of syncs of its own")
def test_writes_that_end_together_do_not_each_ask_every_garage_node_to_sync():
    layout, asked = Layout([Version(1, [bytes([node]) for node in range(24)], b"")], []), []

    async def flush_at(node):
        asked.append(node)
        return Flushed(1)

    async def write_all():
        flusher = Flusher(flush_at)
        await asyncio.gather(*(flusher.flush(layout, f"key-{number}", None) for number in range(100)))

    asyncio.run(write_all())
    expect(len(asked) <= 3 * 100, f"100 writes asked for {len(asked)} syncs")


@pytest.mark.xfail(strict=True, raises=Shown, reason="it is confirmed by a whole page of later keys")
def test_an_empty_listing_reads_few_of_other_jobs_keys(bucket, monkeypatch):  # noqa: F811
    blobs, listed, list_objects = marked(bucket), [], S3Backend.list_objects_v2
    for number in range(30):
        blobs.put(f"jobs/later/{number}", [b"x"])

    def counting(*arguments, **options):
        answer = list_objects(*arguments, **options)
        listed.extend(answer[0])
        return answer

    monkeypatch.setattr(S3Backend, "list_objects_v2", counting)
    assert blobs.keys("jobs/empty/probe/") == []
    expect(len(listed) < 10, f"an empty listing read {len(listed)} keys")


@pytest.mark.xfail(strict=True, raises=Shown, reason="only a reading shows that a stored pack is sound")
def test_a_first_save_does_not_read_libraries_that_another_job_has_just_checked(tmp_path):
    blobs, file = open_blobs(directory.create(tmp_path / "store")), library(tmp_path / "libmpi.so", os.urandom(1 << 20))
    for job in "writer", "checker":
        store_for_all_jobs(blobs, job, [file])
    read = bytes_read_by(range(10), blobs, file)
    expect(read < file.size, f"ten jobs read {read} bytes, for a library of {file.size}")


@pytest.mark.xfail(strict=True, raises=Shown, reason="nothing looks for what a deleted job's worker writes late")
def test_a_worker_that_outlasts_its_deleted_job_keeps_no_libraries_in_the_store(tmp_path):
    blobs, files = open_blobs(directory.create(tmp_path / "store")), [library(tmp_path / "libmpi.so", b"code")]
    save(blobs, "other", files)
    erase(blobs, "deleted")
    store_for_all_jobs(blobs, "deleted", files)
    erase(blobs, "other")
    expect(not (left := blobs.keys("mapped/")), f"with no job left, the store has {len(left)} objects of libraries")


@pytest.mark.xfail(strict=True, raises=Shown, reason="obstore can neither list nor delete versions")
def test_deleting_a_job_leaves_no_versions_in_a_versioned_bucket(mock_s3, bucket):  # noqa: F811
    session = boto3.Session(bucket.access_key, bucket.secret_key, region_name=bucket.region)
    s3, blobs = session.client("s3", endpoint_url=mock_s3), open_blobs(bucket)
    s3.put_bucket_versioning(Bucket=bucket.bucket, VersioningConfiguration={"Status": "Enabled"})
    save(blobs, "job", [])
    erase(blobs, "job")
    assert not blobs.keys("jobs/")
    left = s3.list_object_versions(Bucket=bucket.bucket).get("Versions", [])
    expect(not left, f"{len(left)} versions are left")


@pytest.mark.xfail(strict=True, raises=Shown, reason="`first_port` of stores on several hosts cannot change")
def test_a_stopped_cluster_on_several_hosts_can_be_moved_off_a_port_that_is_taken(tmp_path):
    def fixed_at(first_port):
        hosts = {"hosts": ["a.invalid", "b.invalid", "c.invalid"]}
        table = {"replicated": True, "controllers": hosts, "stores": hosts, "cloud": {"host": "a.invalid"}}
        return configure(from_table(table | {"directory": str(tmp_path), "first_port": first_port}, ClusterConfig))

    taken = plan_of(fixed_at(22_000))["etcd"][0]["client_port"]
    try:
        assert plan_of(fixed_at(23_000))["etcd"][0]["client_port"] != taken
    except ConfigError as error:
        raise Shown(error) from None


@pytest.mark.xfail(strict=True, raises=Shown, reason="`--from` takes states and files, and no images")
def test_a_job_starts_from_one_that_kept_a_count_on_self(client, tmp_path):
    def run(iterations, **options):
        params = {"iterations": iterations, "on_self": True}
        return client.wait(client.submit(f"{copy_of(jobs, tmp_path)}:Counts", params, workers=1, **options).id, 100)

    longer = run(6, from_job=run(3).id)
    expect(longer.state == "completed", longer.error)
    assert client.result(longer.id).tolist() == client.result(run(6).id).tolist()


@pytest.mark.xfail(strict=True, raises=Shown, reason="Garage keeps a deleted object's rows for a day, and pushes them")
def test_an_emptied_node_is_not_sent_the_rows_of_deleted_objects(garage):  # noqa: F811
    blobs, keys = through(garage, 0), [f"job/{number}" for number in range(20)]
    for key in keys:
        blobs.put(key, [b"an earlier checkpoint"])
    blobs.delete(keys[1:])
    garage.kill(2)
    garage.empty_disk(2)
    garage.start(2)
    garage.ready()
    rows = disk_state.object_rows(garage.members[2].data, "job/", "job/")
    expect(len(rows) == 1, f"it waited for {len(rows)} rows, of one stored object")


@pytest.mark.xfail(strict=True, raises=Shown, reason="each node leaves out its deletions before listings are merged")
def test_a_deleted_key_is_not_listed_though_one_garage_node_has_missed_the_deletion(garage):  # noqa: F811
    blobs, data = through(garage, 2), garage.members[2].data
    blobs.put("job/deleted", [b"x"])
    eventually(lambda: disk_state.has_object(data, "job/deleted"), "the node has the object")
    with closing(sqlite3.connect(data / disk_state.DATABASE, PATIENCE_S, isolation_level=None)) as database:
        rows = database.execute("SELECT v, k FROM tree_object_COLON_table").fetchall()
        blobs.delete(["job/deleted"])
        for _ in range(50):  # the deletion may reach this node late, and the nodes may still be comparing their tables
            database.executemany("UPDATE tree_object_COLON_table SET v = ? WHERE k = ?", rows)
            expect(blobs.keys("job/") == [], "the deleted key is listed")
