"""A Garage node that returns to find blocks that no node can give it."""

import contextlib
import http.client
import os
import ssl
import time
from datetime import timedelta
from pathlib import Path
from urllib.parse import urlsplit

import obstore
import pytest
from obstore.store import S3Store

from ebbtide.job.values import checksum
from ebbtide.store.backends import open_blobs
from ebbtide.store.blobs import MissingBlobError
from ebbtide.store.redundancy import get_checked
from tests.conftest import globbed
from tests.store.rig import Rig, eventually, running

# Each node is told that the others have every block, so it is as if they had yet to send them.
OTHERS_HAVE_THEM = """
from ebbtide.store.servers.garage import disk_state
disk_state.has_block = lambda data, block: True
"""


def block_files(rig: Rig) -> list[Path]:
    return [file for member in rig.members for file in globbed(member.data, "blocks/??/??/*")]


def crash_without_blocks(rig: Rig, without: str = "") -> dict[Path, bytes]:
    rig.kill(0, 1, 2)
    taken = {file: file.read_bytes() for file in block_files(rig)}
    for file in taken:
        file.unlink()
    rig.start(0, 1, 2, without=without)
    return taken


def test_an_upload_that_a_crash_cut_short_keeps_no_node_from_serving(tmp_path):
    """Garage lists a block while it writes it, so a crash can leave one that is listed and was never written."""
    with running(tmp_path, "garage") as rig:
        spec = rig.stores.blobs
        keys = {"access_key_id": spec.access_key, "secret_access_key": spec.secret_key, "region": spec.region}
        store = S3Store(spec.bucket, endpoint=spec.endpoints[0], **keys)
        url = urlsplit(obstore.sign(store, "PUT", "job/cut-short", timedelta(minutes=10)))
        trust = ssl.create_default_context(cadata=spec.ca_pem)
        with contextlib.closing(http.client.HTTPSConnection(url.netloc, context=trust)) as upload:
            upload.request("PUT", f"{url.path}?{url.query}", os.urandom(21 << 20), {"Content-Length": str(32 << 20)})
            eventually(lambda: len(block_files(rig)) >= 12, "the first blocks are stored")
            crash_without_blocks(rig)
        rig.ready()
        assert open_blobs(spec).keys("job/") == []


@pytest.mark.parametrize("size", [1 << 20, 9 << 20], ids=["whole", "in-parts"])
def test_no_node_calls_itself_repaired_while_it_lacks_a_block_of_a_stored_object(tmp_path, size):
    with running(tmp_path, "garage") as rig:
        blobs, data = open_blobs(rig.stores.blobs), os.urandom(size)
        blobs.put("job/stored", [data])
        taken = crash_without_blocks(rig, OTHERS_HAVE_THEM)
        for number in range(3):
            rig.says(number, "fetching")
        time.sleep(4)  # with nothing to fetch, that step takes under a second
        assert all(rig.detail(number).startswith("fetching") for number in range(3))
        for file, content in taken.items():
            file.write_bytes(content)
        rig.ready()
        assert bytes(blobs.get("job/stored")) == data


def test_a_block_that_no_node_has_costs_only_its_own_copy_of_one_object(tmp_path):
    with running(tmp_path, "garage") as rig:
        blobs, data = open_blobs(rig.stores.blobs), os.urandom(1 << 20)
        blobs.put("job/stored", [data[::-1]])
        crash_without_blocks(rig)
        rig.ready()
        blobs.put("job/stored.copy", [data])
        assert bytes(get_checked(blobs, "job/stored", checksum([data]))) == data
        with pytest.raises(MissingBlobError):
            blobs.get("job/stored")
