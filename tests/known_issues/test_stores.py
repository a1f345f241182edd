"""Faults of the stores that are still open."""

import signal
import threading

import pytest
from msgspec import structs

from ebbtide.store import directory
from ebbtide.store.backends import open_blobs
from ebbtide.store.mapped_files import store_for_all_jobs
from tests.store.rig import running
from tests.store.test_images import library


@pytest.mark.xfail(reason="a silent node is waited for until `rpc_timeout_s`", strict=False)
def test_a_silent_garage_node_delays_no_request(tmp_path):
    with running(tmp_path, "garage") as rig:
        spec = rig.stores.blobs
        blobs = open_blobs(structs.replace(spec, endpoints=spec.endpoints[:1], timeout_s=3.0))
        for number in 1, 2:  # a request asks only one of the others at first
            rig.signal(number, signal.SIGSTOP)
            blobs.put(f"job/{number}", [bytes([number]) * (1 << 20)])
            assert blobs.keys("job/")
            rig.signal(number, signal.SIGCONT)


@pytest.mark.xfail(reason="a job joins only a pack that is complete", strict=True)
def test_jobs_that_first_save_together_store_their_libraries_once(tmp_path, monkeypatch):
    blobs, files = open_blobs(directory.create(tmp_path / "store")), [library(tmp_path / "libc.so", b"libc")]
    put, second = blobs.put, threading.Thread(target=store_for_all_jobs, args=(blobs, "second", files))

    def put_while_another_job_begins(key, parts):
        if key.endswith(".0") and second.ident is None:
            second.start()
            second.join(2)
        put(key, parts)

    monkeypatch.setattr(blobs, "put", put_while_another_job_begins)
    store_for_all_jobs(blobs, "first", files)
    second.join()
    assert len([key for key in blobs.keys("mapped/") if key.endswith(".0")]) == 1
