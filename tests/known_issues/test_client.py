"""Known issues with starting a cluster, submitting a job and fetching its data."""

import errno
import json
from unittest import mock

import numpy as np
import pytest

from ebbtide.cluster import ClusterError, up
from ebbtide.job.check import check
from tests.conftest import eventually
from tests.data import test_other_writers as writers
from tests.data import test_true_reports as reports

study, cluster = writers.study, reports.cluster

JOB = """
import os, ebbtide
class Job(ebbtide.Job):
    blocks = 1
    def setup(self, block): return {}
    def step(self, block, state): return not os.listdir("out")
"""


@pytest.mark.xfail(reason="only a lease shows an idle writer with no lock", raises=pytest.fail.Exception, strict=True)
def test_a_save_sees_an_idle_writer_on_a_file_system_with_no_leases(study, monkeypatch):
    monkeypatch.setattr(
        "ebbtide.base.other_writers._lease_now", mock.Mock(side_effect=OSError(errno.EINVAL, "no leases"))
    )
    writers.test_a_file_that_is_open_for_writing_is_refused(study, locking=False)


@pytest.mark.xfail(reason="nothing keeps a checkpoint for its reader", raises=reports.RefusedError, strict=False)
def test_a_slow_reader_gets_the_state_of_a_running_job(cluster, monkeypatch):
    monkeypatch.setattr(reports.saved, "ATTEMPTS", 1)
    with cluster.client() as client:
        job = client.submit(reports.Field, {"iterations": 10**6}, workers=1).id
        eventually(lambda: client.job(job).saved, 120)
        reports.delay_reads(monkeypatch, cluster, 100)
        assert client.state(job, 0).size


@pytest.mark.xfail(reason="only files are shipped", strict=True)
def test_an_empty_folder_is_shipped_if_it_is_included(tmp_path):
    (tmp_path / "out").mkdir()
    (tmp_path / "job.py").write_text(JOB)
    assert check(f"{tmp_path}/job.py:Job", include=[f"{tmp_path}/out"]).ok


@pytest.mark.xfail(reason="only Python's own integers are taken", strict=True)
def test_the_number_of_workers_may_be_an_integer_of_numpy(cluster):
    with cluster.client() as client:
        assert client.submit(reports.Field, {"iterations": 1}, workers=np.int64(1)).id


@pytest.mark.xfail(reason="`up` does not ask which release is running", raises=pytest.fail.Exception, strict=True)
def test_up_refuses_a_cluster_that_still_runs_on_the_settings_of_an_earlier_release(cluster):
    file = cluster.service("controller-0").folder / "settings.json"
    file.write_text(json.dumps(json.loads(file.read_text()) | {"format": 2}))
    with pytest.raises(ClusterError):
        up(cluster.config)
