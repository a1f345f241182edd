"""One machine on which a job's workers keep crashing must not fail the job."""

import pytest

from tests.cloud.hosts import open_site
from tests.conftest import eventually


@pytest.mark.parametrize(("policy", "spare_is_up"), [("fixed", True), ("adaptive", True), ("fixed", False)])
def test_a_job_leaves_a_machine_on_which_it_keeps_crashing(start_cluster, tmp_path, policy, spare_is_up):
    with open_site(start_cluster, tmp_path) as site:
        site.host("faulty", {"EBBTIDE_FAULTY_HOST": "1"})
        site.client.set_pool(spare_machines=1)
        eventually(lambda: site.client.fleet().spare == 1)
        site.host("sound")
        if spare_is_up:
            site.client.set_pool(spare_machines=2)
            eventually(lambda: site.client.fleet().spare == 2)
            site.brake.touch()  # or the first job may have left its machine when the second comes
        else:
            cap = site.client.fleet().limits.max_machines
            site.client.set_pool(max_machines=1)  # the faulty machine stays, and alone, however long `submit` takes
        # One of two jobs must begin on the faulty machine, whichever the allocator prefers.
        jobs = [site.submit(2, policy=policy, min_workers=2) for _ in range(1 + spare_is_up)]
        if not spare_is_up:
            site.client.set_pool(spare_machines=0, max_machines=cap)
        assert {site.digest(job) for job in jobs} == {site.right_digest()}
        assert any(site.client.job(job).rollbacks for job in jobs)
