"""Jobs share the files that their ranks map. No job ever loses one, and none outlives the jobs that map it."""

import random
import threading
import time
from contextlib import suppress
from types import SimpleNamespace

import pytest

from ebbtide.control import store_io
from ebbtide.control.core.store_requests import DeleteKeys, ListUnneeded, OlderJobs, Unneeded
from ebbtide.runtime.uploading import Upload
from ebbtide.store import directory, mapped_files
from ebbtide.store.backends import open_blobs
from ebbtide.store.blobs import BlobsError, MissingBlobError, StoreFullError
from ebbtide.store.checkpoint import CheckpointStore, Draft
from ebbtide.store.chunks import CHUNK_BYTES, ChunkReader
from ebbtide.store.images import ImageWriter
from ebbtide.store.mapped_files import scrub_entries, store_for_all_jobs
from ebbtide.store.origin import copy_states
from ebbtide.store.scrub import Scrub
from tests.store.test_images import library, noise, rank_of
from tests.store.whole import is_all_there


@pytest.fixture
def blobs(tmp_path):
    return open_blobs(directory.create(tmp_path / "store"))


@pytest.fixture
def libraries(tmp_path):
    return [library(tmp_path / name, name.encode()) for name in ("libc.so", "libmpi.so")]


def save(blobs, job, files):
    store = CheckpointStore(blobs, job)
    extents = ImageWriter(1).store(store, 1, {0: rank_of(noise(1, 2), files, [b"state"])}, [], makes_base=True)
    return store.commit(Draft(1, 1, [], extents, None, b"", False))[0]


def erase(blobs, job, older=()):
    """As the controller does."""
    if isinstance(listed := store_io.perform(blobs, ListUnneeded(job, None, 1, older=OlderJobs(1.0, older))), Unneeded):
        store_io.perform(blobs, DeleteKeys(listed.keys))


def contents(blobs, spans):
    return sorted(bytes(ChunkReader(blobs).read(span)) for span in spans.values())


def streams(blobs):
    return [key for key in blobs.keys("mapped/") if key.endswith(".0")]


def test_files_are_stored_once_and_go_with_the_last_job_that_maps_them(blobs, libraries, tmp_path):
    libraries.append(library(tmp_path / "libblas.so", bytes(CHUNK_BYTES)))
    save(blobs, "private", [*libraries, library(tmp_path / "patients.npy", b"confidential")])
    refs = {job: save(blobs, job, libraries) for job in ("a", "b", "c")}
    assert len(streams(blobs)) == 3  # the large file, and two sets of small ones
    erase(blobs, "private")
    assert not any(b"confidential" in bytes(blobs.get(key)) for key in blobs.keys("mapped/"))
    for job in list(refs):
        assert all(is_all_there(blobs, ref) for ref in refs.values())
        erase(blobs, job)
        del refs[job]
    assert not blobs.keys("mapped/") and not blobs.keys("jobs/")


@pytest.mark.parametrize("late", [["mapped/users/"], ["mapped/users/", "jobs/old/"]])
def test_a_deletion_in_a_half_copied_store_spares_the_libraries_of_older_jobs(blobs, libraries, late):
    old = save(blobs, "old", libraries)
    on_their_way = {key: bytes(blobs.get(key)) for folder in late for key in blobs.keys(folder)}
    blobs.delete(list(on_their_way))
    save(blobs, "new", libraries)
    save(blobs, "unlike", libraries[:1])
    for job in "new", "unlike":
        erase(blobs, job, (old,))
    assert len(streams(blobs)) == len(late)  # the other's too, while nothing shows what the old job needs
    for key, data in on_their_way.items():
        blobs.put(key, [data])
    assert is_all_there(blobs, old)
    erase(blobs, "old", (old,))
    assert not blobs.keys("mapped/") and not blobs.keys("jobs/")


def test_a_job_that_starts_from_another_needs_none_of_its_files(blobs, libraries):
    origin = copy_states(blobs, save(blobs, "a", libraries), "b", "1", stopped=False)
    erase(blobs, "a")
    assert not blobs.keys("mapped/") and is_all_there(blobs, origin)


@pytest.mark.parametrize("damaged", [["0"], ["p0"], ["0", "p0"], ["index", "index.copy"]], ids="+".join)
def test_a_new_job_never_relies_on_a_damaged_copy(blobs, libraries, damaged):
    save(blobs, "a", libraries)
    [pack] = (key.removesuffix("0") for key in streams(blobs))
    for name in damaged:
        blobs.put(pack + name, [bytes(len(blobs.get(pack + name)))])
    ref = save(blobs, "b", libraries)
    blobs.delete(streams(blobs))  # so only the parity is left
    (scrub := Scrub(blobs)).checkpoint(ref)
    scrub.finish()
    assert scrub.mended and not scrub.losses and is_all_there(blobs, ref)


def bytes_read_by(jobs, blobs, file):
    reads = []

    class Counting:
        def __getattr__(self, name):
            return getattr(blobs, name)

        def get(self, key, *where):
            reads.append(len(data := blobs.get(key, *where)))
            return data

    for job in jobs:
        store_for_all_jobs(Counting(), f"job-{job}", [file])
    return sum(reads)


@pytest.mark.parametrize("spoilt", [["0"], ["p0"], ["0", "p0"]], ids="+".join)
def test_a_new_job_never_relies_on_a_copy_that_is_spoilt_since_it_was_checked(blobs, libraries, spoilt):
    for job in "ab":
        save(blobs, job, libraries)
    [pack] = (key.removesuffix("0") for key in streams(blobs))
    for name in spoilt:
        blobs.put(pack + name, [b"?" * len(blobs.get(pack + name))])
    (scrub := Scrub(blobs)).checkpoint(save(blobs, "c", libraries))
    scrub.finish()
    assert not scrub.mended and not scrub.losses


def test_a_scrub_mends_the_entry_that_keeps_a_jobs_libraries(blobs, libraries):
    save(blobs, "a", libraries)
    entries = blobs.keys("mapped/users/")
    blobs.delete(entries[:1])
    scrub_entries(Scrub(blobs), blobs, "a")
    assert blobs.keys("mapped/users/") == entries != []


@pytest.mark.parametrize("lost", [["0"], ["p0"], ["0", "p0"]], ids="+".join)
def test_a_new_job_never_relies_on_a_copy_that_is_lost_since_it_was_checked(blobs, libraries, lost):
    for job in "ab":
        save(blobs, job, libraries)
    [pack] = (key.removesuffix("0") for key in streams(blobs))
    blobs.delete([pack + name for name in lost])
    (scrub := Scrub(blobs)).checkpoint(save(blobs, "c", libraries))
    scrub.finish()
    assert not scrub.mended and not scrub.losses


def test_a_job_that_finds_the_store_full_takes_back_nothing_that_another_has_joined(blobs, libraries):
    joined = []

    class Filling:
        def __getattr__(self, name):
            return getattr(blobs, name)

        def put(self, key, parts):
            if "/written/" not in key:
                return blobs.put(key, parts)
            if key.endswith(".0"):
                joined.append(save(blobs, "b", libraries))
            raise StoreFullError("no room")

    with pytest.raises(StoreFullError):
        save(Filling(), "a", libraries)
    assert len(streams(blobs)) == 1 and is_all_there(blobs, *joined)


def test_jobs_that_first_save_together_store_their_libraries_once_and_read_none(blobs, tmp_path, monkeypatch):
    file, read, is_waiting = library(tmp_path / "libmpi.so", bytes(1 << 20)), [], threading.Event()
    put, second = blobs.put, threading.Thread(target=lambda: read.append(bytes_read_by([2], blobs, file)))

    def put_while_another_job_begins(key, parts):
        if key.endswith(".0") and second.ident is None:
            second.start()
            is_waiting.wait(5)
        put(key, parts)

    monkeypatch.setattr(blobs, "put", put_while_another_job_begins)
    monkeypatch.setattr(time, "sleep", lambda gap_s, sleep=time.sleep: is_waiting.set() or sleep(gap_s))
    store_for_all_jobs(blobs, "first", [file])
    second.join()
    assert len(streams(blobs)) == 1 and read[0] < file.size


@pytest.mark.parametrize(("job", "growths", "waited_s"), [("dead", 0, 0), ("other", 0, 5), ("other", 40, 15)])
def test_a_job_waits_for_anothers_pack_only_while_it_grows(job, growths, waited_s, blobs, libraries, monkeypatch):
    store_for_all_jobs(blobs, "dead", libraries)
    blobs.delete([key for key in blobs.keys("mapped/") if ".index" in key])
    [stream], gaps_s = streams(blobs), []

    def sleep(gap_s):
        gaps_s.append(gap_s)
        if len(gaps_s) <= growths:
            blobs.put(f"{stream}{len(gaps_s)}", [b"a chunk"])

    monkeypatch.setattr(time, "sleep", sleep)
    for name in job, "later":
        assert contents(blobs, store_for_all_jobs(blobs, name, libraries)) == [b"libc.so", b"libmpi.so"]
        assert sum(gaps_s) == waited_s


class Interleaving:
    """A store in memory, whose users take turns at random. One may pause for long, and a call may fail half done."""

    def __init__(self, seed):
        self.objects, self._random, self._turn = {}, random.Random(seed), threading.Condition()
        self._users, self._running, self._fails = [], None, seed % 2

    def run(self, *acts):
        def play(user, act):
            try:
                with suppress(BlobsError):
                    act(View(self, user))
            finally:
                with self._turn:
                    self._turn.wait_for(lambda: self._running == user)
                    self._users.remove(user)
                    self._pass_turn()

        self._users = list(range(len(acts)))
        self._running = self._random.choice(self._users)
        threads = [threading.Thread(target=play, args=each) for each in enumerate(acts)]
        for step in threading.Thread.start, threading.Thread.join:
            list(map(step, threads))

    def call(self, user, action):
        with self._turn:
            self._turn.wait_for(lambda: self._running == user)
            answer = action()
            if user is not None and self._random.random() < 0.2:
                self._pass_turn()
            if user is not None and self._fails and self._random.random() < 0.01:
                raise BlobsError("the answer was lost")
            return answer

    def _pass_turn(self):
        self._running = self._random.choice(self._users or [None])
        self._turn.notify_all()


class View:
    def __init__(self, store, user=None):
        self._objects, self._call = store.objects, lambda action: store.call(user, action)

    def put(self, key, parts):
        self._call(lambda: self._objects.update({key: b"".join(parts)}))

    def get(self, key, offset=0, length=None):
        if (data := self._call(lambda: self._objects.get(key))) is None:
            raise MissingBlobError(key)
        return data[offset:][:length]

    def keys(self, prefix):
        return self._call(lambda: [key for key in self._objects if key.startswith(prefix)])

    def sizes(self, prefix):
        return self._call(lambda: {key: len(data) for key, data in self._objects.items() if key.startswith(prefix)})

    def delete(self, keys):
        for key in keys:
            self._call(lambda key=key: self._objects.pop(key, None))


def race(seed, libraries):
    store, saved, right = Interleaving(seed), {}, [b"libc.so", b"libmpi.so"]
    if seed % 3:
        store_for_all_jobs(View(store), "old", libraries)
    store.run(
        lambda blobs: erase(blobs, "old"),
        lambda blobs: erase(blobs, "old"),  # by a leader that has been deposed
        lambda blobs: seed % 3 == 2 or store_for_all_jobs(blobs, "old", libraries),  # by a worker that was cut off
        lambda blobs: saved.update(a=store_for_all_jobs(blobs, "a", libraries)),
        lambda blobs: seed % 5 or saved.update(b=store_for_all_jobs(blobs, "b", libraries)),
    )
    assert all(contents(View(store), spans) == right for spans in saved.values())
    erase(View(store), "old")
    assert all(contents(View(store), spans) == right for spans in saved.values())
    store.run(lambda blobs: erase(blobs, "a"), lambda blobs: erase(blobs, "b"))
    for job in "ab":
        erase(View(store), job)
    return len(saved), store.objects


def test_no_order_of_saves_deletions_and_failures_loses_a_file(libraries, monkeypatch):
    monkeypatch.setattr(time, "sleep", lambda gap_s: None)  # only the store's calls pass the turn
    outcomes = {seed: race(seed, libraries) for seed in range(1500)}
    assert sum(saves for saves, _ in outcomes.values()) > 1500
    assert not any(left for seed, (_, left) in outcomes.items() if seed % 6 == 2), "with no fault, nothing is left"


@pytest.mark.parametrize("suffix", [".0", ".open"])
def test_a_pack_that_cannot_be_read_keeps_no_job_from_saving(blobs, libraries, suffix, tmp_path):
    expected = contents(blobs, store_for_all_jobs(blobs, "first", libraries))
    (path,) = (tmp_path / "store/mapped").rglob(f"*{suffix}")
    path.unlink()
    path.symlink_to(path.name)
    blobs.sizes = lambda prefix: dict.fromkeys(blobs.keys(prefix), 1)  # a bad sector does not hide a file's size
    assert contents(blobs, store_for_all_jobs(blobs, "second", libraries)) == expected


def test_an_upload_does_not_wait_to_mend_a_pack_that_cannot_be_written(blobs, libraries, monkeypatch):
    def put(key, parts, plain=blobs.put):
        if key == spoiled:
            raise BlobsError("Input/output error")
        plain(key, parts)

    save(blobs, "first", libraries)
    (spoiled,) = streams(blobs)
    blobs.delete([spoiled])
    monkeypatch.setattr(blobs, "put", put)
    network = SimpleNamespace(call_store=lambda call: call())
    upload = Upload(lambda: blobs, network, on_trouble=lambda cause: pytest.fail(f"it waits: {cause}"))
    assert all(contents(blobs, mapped_files.store_for_all_jobs(upload, "second", libraries)))
