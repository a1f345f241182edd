"""A leftover mpi4py call on real workers. `tests/job/test_mpi_guard.py` covers `ebbtide.run` and `ebbtide check`."""

from tests.job.test_mpi_guard import IMPORT, JOB


def test_a_leftover_call_fails_a_job_on_a_cluster(shared_cluster, tmp_path):
    (tmp_path / "port.py").write_text(JOB.format(top=IMPORT, body="return MPI.COMM_WORLD.allreduce(10)"))
    with shared_cluster.client() as client:
        job = client.wait(client.submit(f"{tmp_path}/port.py:Port", workers=2).id, timeout_s=100)
    assert job.state == "failed" and "mpi4py's `allreduce`" in job.error
