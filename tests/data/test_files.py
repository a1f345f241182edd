"""The files that a job writes in its working directory are stored with it."""

import gzip
import shutil

import h5py
import pytest
from msgspec import structs

from ebbtide.client import ClientError
from ebbtide.client import objects as relay
from ebbtide.client.errors import DamagedDataError
from ebbtide.client.sync.older import OlderFiles
from ebbtide.cluster import up
from ebbtide.store.chunks import Span
from ebbtide.store.legacy.files import StoredFiles, Version, with_distinct_names
from tests.conftest import eventually, found_under, run_command
from tests.data import writers


def stored(name, task, term=1, modified_ns=0, size=1):
    return Version(name, task, term, modified_ns, f"{task}-{size}", [Span("key", size, 0, size, b"")])


def test_the_last_written_keeps_a_name_and_no_other_is_overwritten():
    files = [stored("a.txt", 1, 1, 9), stored("a.txt", 2, 2, 5), stored("a.txt", 3, 2, 6), stored("a.seat-1.txt", 4)]
    named = {file.name: file.seat for file in with_distinct_names([*files, stored("a.txt", 5, 3, size=0)])}
    assert named == {"a.txt": 3, "a.seat-2.txt": 2, "a.seat-1.seat-1.txt": 1, "a.seat-1.txt": 4}


def test_a_folder_keeps_its_name_and_what_only_a_spare_build_wrote_gives_way():
    stray = structs.replace(stored("log", 3, modified_ns=9), stray=True)
    files = [stored("out", 1), stored("out/part", 2), stored("log", 4), stray]
    assert {file.name: file.seat for file in with_distinct_names(files)} == {"out.seat-1": 1, "out/part": 2, "log": 4}


def test_files_are_named_fetched_counted_and_deleted(cluster, client, tmp_path, monkeypatch):
    def command(*words):
        return run_command(*words, "-C", cluster.directory, cwd=tmp_path)

    shutil.copy(writers.__file__, tmp_path)
    for name in ("changed.txt", "untouched.txt"):
        (tmp_path / name).write_text("shipped")
    done = command("submit", "writers.py:AtTheEnd", "-n", 2, "--folders", "each", "--wait", "--parsable")
    job, got = done.stdout.strip(), tmp_path / "got"
    assert "same.txt" in done.stderr and f"result {job} --files" in done.stderr
    assert "same.txt" in command("result", job).stderr
    command("result", job, "--files", got)

    assert {path.read_text() for path in got.glob("each*.txt")} == {"from block 0", "from block 1"}
    assert {path.name: path.read_text() for path in got.glob("[!e]*.txt")} == {
        "same.txt": "from every block",
        "first.txt": "only block 0 has something to say",
        "changed.txt": "shipped and changed",
        "open.txt": "never closed",
        "open.c.txt": "never closed",
    }
    assert gzip.decompress((got / "open.gz").read_bytes()) == b"never closed"
    with h5py.File(got / "open.h5") as table:
        assert list(table["x"]) == [0, 1, 2, 3, 4]
    assert len(client.files(job)) == 10
    eventually(lambda: (client.job(job).stored_bytes or 0) > writers.LARGE_BYTES)

    monkeypatch.setattr(relay, "own_folder", lambda path, key: None)
    store = cluster.directory / "checkpoints"
    (second_chunk,) = store.glob(f"jobs/{job}.*/written/*.1")
    second_chunk.unlink()
    (large,) = (path for path in client.save_files(job, tmp_path / "again") if path.suffix == ".bin")
    assert large.read_bytes() == writers.noise()
    second_chunk.with_suffix(".p0").unlink()
    large.write_text("older")
    with pytest.raises(DamagedDataError, match=r"large\.bin") as caught:
        client.save_files(job, tmp_path / "again")
    assert (len(caught.value.intact), large.read_text()) == (9, "older")

    with pytest.raises(ClientError, match="outside"):
        OlderFiles(None, StoredFiles([stored("../x", 0)], []))
    client.delete(job)
    eventually(lambda: not any(path.is_file() for path in found_under(store, "*") if f"/jobs/{job}." in str(path)))


def test_no_line_is_lost_to_a_shrink_a_suspension_down_a_cancellation_or_a_typo(start_cluster, tmp_path):
    def run_on(client):
        reached = eventually(lambda: (status := client.job(job)).state == "running" and status).iteration
        eventually(lambda: client.job(job).iteration > reached + 5)

    cluster, until = start_cluster(tuning={"save_every_s": 0.05}), tmp_path / "until"
    with cluster.client() as client:
        job = client.submit(writers.EachStep, {"until": str(until)}, workers=4, policy="fixed").id
        run_on(client)
        client.wait_scaled(job, client.scale(job, 2).key, 60)
        for stop, state in ((client.suspend, "suspended"), (client.cancel, "cancelled")):
            stop(job)
            eventually(lambda state=state: client.job(job).state == state)
            client.resume(job)
            run_on(client)
    cluster.down()
    with up(cluster.config) as again, again.client() as client:
        until.write_text("a typo")
        client.resume(job)
        status = client.wait(job, 100)
        assert (status.state, status.rollbacks) == ("failed", 0)
        lines = {line for path in client.save_files(job, tmp_path) for line in path.read_text().splitlines()}
        assert lines == {f"{iteration} {block}" for iteration in range(status.iteration) for block in range(4)}


def test_what_a_hook_wrote_keeps_its_name_against_a_later_builds_version():
    written, built = Version("a", 0, 1, 1, "lines", []), Version("a", 1, 1, 2, "header", [], writing="built")
    assert [(file.name, file.seat) for file in with_distinct_names([written, built])] == [("a", 0), ("a.seat-1", 1)]


def test_of_files_that_builds_left_open_the_longest_keeps_the_name():
    rows, header = (
        Version("a", task, 1, task, str(size), [Span("key", size, 0, size, b"")], by_build=True, writing="in_place")
        for task, size in enumerate((20, 7))
    )
    assert [(file.name, file.size) for file in with_distinct_names([rows, header])] == [("a", 20), ("a.seat-1", 7)]
