"""A machine whose limit on open files is too low for a job says so, and stays up for the jobs that fit."""

import re
import resource

from tests.cloud.hosts import open_site
from tests.conftest import eventually


def test_a_job_that_is_too_wide_for_the_file_limit_names_it_and_harms_no_other(start_cluster, tmp_path):
    with open_site(start_cluster, tmp_path, slots=10) as site:
        resource.prlimit(site.host("cramped").pid, resource.RLIMIT_NOFILE, (64, 64))
        site.client.set_pool(max_machines=1)
        site.brake.touch()
        narrow = site.submit(2)
        eventually(lambda: site.client.job(narrow).state == "running")
        wide = site.submit(8, min_workers=8)
        # The fourth attempt follows the third at once, so a poll may never see the count at three.
        reason = eventually(
            lambda: re.search(r"[3-9] attempts in a row could not start.*", site.client.job(wide).reason)
        )
        assert "limit of 64 open files" in reason[0]
        site.client.cancel(wide)
        assert site.digest(narrow) == site.right_digest() and not site.client.job(narrow).rollbacks
