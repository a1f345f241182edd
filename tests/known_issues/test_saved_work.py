"""Known issues with keeping and reading what jobs have saved."""

from types import SimpleNamespace

import pytest
from msgspec import structs

from ebbtide.control.core import records
from ebbtide.control.core.owner import OWNER, OwnerRecord
from ebbtide.job.api import JobError
from ebbtide.job.inputs import anchored, portable_names
from ebbtide.runtime import store_io
from ebbtide.runtime.loading import InputsByPath
from ebbtide.store.bundle import StoredInput
from ebbtide.store.chunks import put_chunked
from ebbtide.transport.network import Network
from tests.control.test_archive import archive, ended, listed
from tests.control.test_lost_catalogue import lose_catalogue, take_away
from tests.control.world import World


@pytest.mark.xfail(reason="only the catalogue said whose they are", raises=AssertionError, strict=True)
def test_an_old_cluster_that_had_lost_its_catalogue_takes_no_jobs_of_another():
    ours, theirs = World(), World()
    theirs.key()  # so that the jobs' ids differ
    for world in ours, theirs:
        archive(world, ended(world))
    own = listed(ours)
    ours.store[OWNER] = records.encode(OwnerRecord("upgraded", ("",)))
    ours.take_over()
    ours.blobs.objects |= theirs.blobs.objects
    lose_catalogue(ours)
    assert listed(ours) == own


@pytest.mark.xfail(reason="only a job's code and files are waited for", raises=AssertionError, strict=True)
def test_a_job_waits_for_an_input_that_is_missing_for_a_while(tmp_path, monkeypatch):
    job = (world := World()).start()
    monkeypatch.setattr(store_io, "open_store", lambda _: world.blobs)
    span = structs.replace(put_chunked(world.blobs, "code.zip.files/a", [b"abcd"]), key="a")
    inputs = InputsByPath(SimpleNamespace(code_key="code.zip", blobs=None), Network(), tmp_path, tmp_path)
    names = tuple(portable_names(anchored("a.npy", str(tmp_path), tmp_path), tmp_path))
    inputs.by_name[names[0], None] = StoredInput(names, None, (4,), "u1", False, span)
    away = take_away(world, world.blobs.keys("code.zip.files/"))
    opened = inputs.open("a.npy", None, str(tmp_path))
    with pytest.raises(JobError, match="is missing") as failure:
        opened.read((range(4),))
    world.coordinator(job).failed = str(failure.value)
    world.run(2)
    world.blobs.objects |= away
    world.run(30)
    assert world.status(job).state == "running"
