"""Known issues with keeping and reading what jobs have saved."""

import pytest

from ebbtide.control.core import records
from ebbtide.control.core.owner import OWNER, OwnerRecord
from tests.control.test_archive import archive, ended, listed
from tests.control.test_lost_catalogue import lose_catalogue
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
