"""A machine whose limit on open files is too low for a job says so, and stays up for the jobs that fit."""

import os
import re
import resource

from tests.cloud.hosts import open_site
from tests.conftest import eventually

# No rank starts under a limit of 64. So the limit is 1,024, of which this leaves the agent 64.
CRAMP = """
import os, sys
if "ebbtide.agent" in sys.orig_argv:
    taken = [os.open(os.devnull, os.O_RDONLY) for _ in range(960)]
    os.register_at_fork(after_in_child=lambda: [os.close(taken.pop()) for _ in taken[:]])
"""


def test_a_limit_under_which_no_rank_can_start_is_named(start_cluster, tmp_path):
    with open_site(start_cluster, tmp_path) as site:
        resource.prlimit(site.host("cramped").pid, resource.RLIMIT_NOFILE, (64, 64))
        job = site.submit(2)
        eventually(lambda: "limit of 64 open files" in site.client.job(job).reason)
        site.client.cancel(job)


def test_a_job_that_is_too_wide_for_the_file_limit_names_it_and_harms_no_other(start_cluster, tmp_path):
    with open_site(start_cluster, tmp_path, slots=10) as site:
        (tmp_path / "sitecustomize.py").write_text(CRAMP)
        host = site.host("cramped", {"PYTHONPATH": os.pathsep.join([str(tmp_path), os.environ.get("PYTHONPATH", "")])})
        resource.prlimit(host.pid, resource.RLIMIT_NOFILE, (1024, 1024))
        site.client.set_pool(max_machines=1)
        site.brake.touch()
        narrow = site.submit(2)
        eventually(lambda: site.client.job(narrow).state == "running")
        wide = site.submit(8, min_workers=8)
        # The fourth attempt follows the third at once, so a poll may never see the count at three.
        reason = eventually(
            lambda: re.search(r"[3-9] attempts in a row could not start.*", site.client.job(wide).reason)
        )
        assert "limit of 1024 open files" in reason[0]
        site.client.cancel(wide)
        assert site.digest(narrow) == site.right_digest() and not site.client.job(narrow).rollbacks
