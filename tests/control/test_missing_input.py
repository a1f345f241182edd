"""A job waits for its stored input, as it does for its code."""

from types import SimpleNamespace

import pytest
from msgspec import structs

from ebbtide.job.inputs import MissingInputError, anchored, portable_names
from ebbtide.job.values import checksum
from ebbtide.runtime import store_io
from ebbtide.runtime.stored_inputs import StoredInputs
from ebbtide.store.bundle import StoredInput
from ebbtide.store.chunks import put_chunked
from ebbtide.transport.network import Network
from tests.control.test_lost_catalogue import take_away
from tests.control.world import World


def test_a_job_waits_for_an_input_that_is_missing_for_a_while(tmp_path, monkeypatch):
    job = (world := World()).start()
    world.core.jobs[job].submitted.code_checksum = checksum([b"code"])
    world.blobs.put(world.core.jobs[job].code_key, [b"code"])  # which the controller looks for with the input
    monkeypatch.setattr(store_io, "open_store", lambda _: world.blobs)
    span = structs.replace(put_chunked(world.blobs, "code.zip.files/a", [b"abcd"]), key="a")
    inputs = StoredInputs(SimpleNamespace(code_key="code.zip", blobs=None), Network(), tmp_path)
    names = tuple(portable_names(anchored("a.npy", str(tmp_path), tmp_path), tmp_path))
    inputs.by_name[names[0], None] = StoredInput(names, None, (4,), "u1", False, span)
    away = take_away(world, world.blobs.keys("code.zip.files/"))
    opened = inputs.find("a.npy", names, None)
    with pytest.raises(MissingInputError, match="is missing") as failure:
        opened.read((range(4),))
    world.coordinator(job).failed, world.coordinator(job).lacks_upload = str(failure.value), True
    world.run(2)
    world.blobs.objects |= away
    world.run(30)
    assert world.status(job).state == "running"
