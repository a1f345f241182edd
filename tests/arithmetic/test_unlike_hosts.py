"""The shipped conjugate gradients, on a real cluster whose hosts would compute differently if left to themselves."""

import pytest

from tests.arithmetic.test_fingerprint import FORCED
from tests.cloud.hosts import open_site
from tests.conftest import eventually, run_command


@pytest.fixture
def site(start_cluster, tmp_path):
    with open_site(start_cluster, tmp_path) as opened:
        yield opened


def test_a_host_whose_environment_forces_other_kernels_works_with_the_rest_and_changes_no_answer(site):
    right = site.right_digest()
    site.host("forced", FORCED)
    assert site.digest(site.submit(2)) == right
    site.host("plain")
    assert [site.digest(site.submit(workers)) for workers in (4, 3)] == [right, right]


def test_a_job_stays_off_an_unlike_host_until_its_owner_says_otherwise(site, tmp_path):
    right, own = site.right_digest(), site.host("own")
    site.brake.touch()
    job = site.submit(2)
    eventually(lambda: site.client.job(job).saved)
    (machine,) = site.client.job(job).machines

    site.unlike_host("unlike")
    site.client.scale(job, 4)
    assert "Nehalem, not" in site.waits_for_a_match(job)
    site.client.unpin(job)
    site.client.drain(machine)
    site.waits_for_a_match(job)
    assert site.client.job(job).machines == {machine: 2}

    own.terminate()
    eventually(lambda: site.client.job(job).state == "recovering")
    assert f"`ebbtide resume {job} --new-arithmetic`" in site.waits_for_a_match(job)
    heir = site.submit(2, from_job=job)
    site.waits_for_a_match(heir)

    run_command("resume", job, "--new-arithmetic", "--cluster", site.cluster.directory, cwd=tmp_path)
    assert site.digest(job) != right
    assert "Nehalem" in site.client.job(job).arithmetic["blas"]

    site.host("own")
    site.client.set_pool(spare_machines=2)
    assert site.digest(heir) == right
