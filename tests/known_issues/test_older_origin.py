"""See journal/bugs/upgrade-fails-a-job-started-from-another.md."""

from types import SimpleNamespace

import pytest
from msgspec import structs

from ebbtide.job.spec import ORIGIN_TERM, JobSpec, Limits
from ebbtide.runtime.coordinator.failures import Failures
from ebbtide.store.checkpoint import CheckpointStore, Draft
from ebbtide.store.checkpoint_reader import CheckpointReader
from ebbtide.store.legacy.files import Version
from ebbtide.store.origin import OlderFilesError, copy_states
from tests.sim.tasks import MemoryBlobs


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="files that 0.5.0 copied for --from cannot be given")
def test_a_job_starts_again_from_an_origin_to_which_0_5_0_copied_files():
    attempt = SimpleNamespace(spec=JobSpec("job", "job.py:Job", {}, 1, Limits(1, 1, 1), "fixed"), failed=None)
    origin = SimpleNamespace(term=ORIGIN_TERM, files=[Version("log", -1, ORIGIN_TERM, 0, "", [], blocks=(0,))])
    Failures.refuse_older_files(SimpleNamespace(_attempt=attempt), origin)
    assert attempt.failed is None


@pytest.mark.xfail(strict=True, raises=OlderFilesError, reason="0.2.0 and 0.3.0 kept no record of a job's files")
def test_a_job_of_0_3_0_that_wrote_no_file_starts_another(monkeypatch):
    """See journal/bugs/from-refuses-jobs-of-0-3-0.md."""
    blobs = MemoryBlobs()
    ref, manifest = CheckpointStore(blobs, "old").commit(Draft(7, 1, [], [], None, b"", False))
    monkeypatch.setattr(CheckpointReader, "manifest", lambda *_: structs.replace(manifest, format=2))
    assert copy_states(blobs, ref, "new", "1", False).iteration == 7
