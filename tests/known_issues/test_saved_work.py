"""Known issues with keeping and reading what jobs have saved."""

import pytest

from ebbtide.control.core import records
from ebbtide.control.core.owner import OWNER, OwnerRecord
from tests.cluster.test_erase import configured
from tests.conftest import run_command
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


@pytest.mark.xfail(reason="0.4.0 left no mark in its store", raises=AssertionError, strict=True)
def test_erasing_leaves_the_results_that_an_old_cluster_keeps_in_the_directory(tmp_path):
    cluster = configured(tmp_path / "cluster")
    (result := cluster.directory / "checkpoints/jobs/of-another/output/result").parent.mkdir(parents=True)
    result.touch()
    run_command("down", "--erase", "-C", cluster.directory, cwd=tmp_path)
    assert result.exists()


@pytest.mark.xfail(reason="a copy of a store has the same mark", raises=AssertionError, strict=True)
def test_no_checkpoint_counts_as_saved_unless_the_leaders_store_has_it():
    """The stand-in coordinator writes nothing to the leader's store, like a host that still mounts the old folder."""
    job = (world := World()).start()
    world.until(lambda: world.status(job).saved)
    assert world.core.jobs[job].record.checkpoints[-1].key in world.blobs.objects
