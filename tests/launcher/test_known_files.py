import hashlib
import os
from types import SimpleNamespace

import pytest

from ebbtide.snapshot import known_files


def hash_of(path):
    return known_files.sha256(str(path), known_files.version(path.stat()))


def hash_in_another_worker(path):
    if not (child := os.fork()):
        try:
            hash_of(path)
        finally:
            os._exit(0)
    os.waitpid(child, 0)


@pytest.fixture
def library(tmp_path):
    (path := tmp_path / "library.so").write_bytes(b"first")
    return path


@pytest.fixture
def readings(monkeypatch):
    calls = []
    monkeypatch.setattr(known_files, "hashlib", SimpleNamespace(sha256=lambda: calls.append(1) or hashlib.sha256()))
    return calls


def test_a_machine_hashes_a_file_once_until_it_changes(library, readings, monkeypatch):
    monkeypatch.setattr(known_files, "_SETTLED_NS", -(10**9))
    hash_in_another_worker(library)
    assert (hash_of(library), len(readings)) == (hashlib.sha256(b"first").hexdigest(), 0)
    library.write_bytes(b"second")
    assert (hash_of(library), len(readings)) == (hashlib.sha256(b"second").hexdigest(), 1)


def test_the_hash_of_a_file_that_has_just_changed_is_not_passed_on(library, readings, monkeypatch):
    monkeypatch.setattr(known_files, "_SETTLED_NS", 3600 * 10**9)
    hash_in_another_worker(library)
    assert (hash_of(library), len(readings)) == (hashlib.sha256(b"first").hexdigest(), 1)


def test_an_entry_that_a_killed_worker_left_half_written_is_not_believed(library, monkeypatch):
    monkeypatch.setattr(known_files, "_SETTLED_NS", -(10**9))
    library.write_bytes(contents := os.urandom(16))
    hash_in_another_worker(library)
    table, right = known_files._machines_hashes, hashlib.sha256(contents)
    table[table[:].index(right.digest())] ^= 1
    assert hash_of(library) == right.hexdigest()


def test_a_worker_that_dies_while_it_hashes_holds_up_no_other(library, monkeypatch):
    monkeypatch.setattr(known_files, "_SETTLED_NS", -(10**9))
    with monkeypatch.context() as dying:
        dying.setattr(hashlib, "sha256", lambda *_: os._exit(1))
        hash_in_another_worker(library)
    assert hash_of(library) == hashlib.sha256(b"first").hexdigest()
