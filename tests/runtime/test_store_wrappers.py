"""A worker's wrappers round the store pass for the store itself."""

import hashlib
from types import SimpleNamespace

import pytest

from ebbtide.runtime.store_calls import WatchedStore
from ebbtide.runtime.store_settings import _Following
from ebbtide.store import mapped_files
from ebbtide.store.blobs import DirectorySpec
from ebbtide.store.directory import DirectoryBlobs


@pytest.mark.parametrize("is_following", [False, True])
def test_a_rescue_that_is_a_first_save_uses_the_libraries_that_another_job_has_stored(tmp_path, is_following):
    (library := tmp_path / "library").write_bytes(data := b"x" * 5000)
    files = [SimpleNamespace(path=str(library), size=len(data), sha256=hashlib.sha256(data).hexdigest())]
    (tmp_path / "store/.drafts").mkdir(parents=True)
    blobs = DirectoryBlobs(spec := DirectorySpec(str(tmp_path / "store")))
    first = mapped_files.store_for_all_jobs(blobs, "a.1", files)
    wrapper = _Following(spec, tmp_path / "settings") if is_following else WatchedStore(blobs)
    assert mapped_files.store_for_all_jobs(wrapper, "b.1", files) == first
