"""The shipped conjugate gradients, on a real cluster whose hosts would compute differently if left to themselves."""

import sys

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
    assert site.digest(job) == right  # its saved processes have brought their own kernels
    assert "Nehalem" in site.client.job(job).arithmetic["blas"]
    assert site.digest(site.submit(2)) != right

    site.host("own")
    site.client.set_pool(spare_machines=2)
    assert site.digest(heir) == right


OTHER_PROCESSOR = """
from ebbtide.snapshot import x86_64
x86_64.processor_class = lambda cpuinfo: "OtherVendor sse2"
"""


def test_no_job_spans_hosts_that_compute_alike_but_cannot_restore_each_others_ranks(site, tmp_path):
    (other := tmp_path / "other").mkdir()
    (other / "sitecustomize.py").write_text(OTHER_PROCESSOR)
    right = site.right_digest()
    site.host("own")
    site.host("other", {"PYTHONPATH": str(other)})
    site.brake.touch()
    job = site.submit(4)
    assert "instructions is " in site.waits_for_a_match(job)
    site.host("like")
    eventually(lambda: site.client.job(job).saved)
    site.brake.unlink()
    assert site.digest(job) == right


LIBRARY_USER = """
import contextlib, os, time
import ebbtide

class Job(ebbtide.Job):
    blocks = 2

    def __init__(self, brake, tries):
        self.brake, self.tries = brake, tries

    def setup(self, block):
        if self.tries and block.index == 1:  # on one worker, and in the first attempt alone
            with contextlib.suppress(ImportError):
                import pyfftw
        return {}

    def step(self, block, state):
        time.sleep(0.05)
        return not os.path.exists(self.brake)
"""


def test_installing_a_library_strands_only_the_jobs_that_have_tried_to_import_it(site, tmp_path):
    client, before = site.client, site.host("before")
    (tmp_path / "job" / "user.py").write_text(LIBRARY_USER)
    site.brake.touch()

    def saved_job(tries, **options):
        params = {"brake": str(site.brake), "tries": tries}
        job = client.submit(f"{tmp_path}/job/user.py:Job", params, workers=2, policy="fixed", **options).id
        return job if options else save_again(job)

    def save_again(job):
        saved = client.job(job).saved or 0
        eventually(lambda: (client.job(job).saved or 0) > saved)
        client.suspend(job)
        eventually(lambda: client.job(job).state == "suspended")
        return job

    plain, user = saved_job(False), saved_job(True)
    client.resume(user)
    save_again(user)
    assert "scipy" not in client.job(plain).arithmetic

    before.terminate()
    installed = tmp_path / "installed" / "pyfftw-9.9.dist-info"
    installed.mkdir(parents=True)
    (installed / "METADATA").write_text("Name: pyfftw\nVersion: 9.9\n")
    eventually(lambda: all(machine.state != "up" for machine in client.machines()))
    site.host("after", {"PYTHONPATH": str(installed.parent)})
    heir = saved_job(False, from_job=plain)
    for job in plain, user:
        client.resume(job)
    site.brake.unlink()
    assert [client.wait(job, 90).state for job in (plain, heir)] == ["completed"] * 2
    assert "pyfftw is 9.9, not " in site.waits_for_a_match(user)


def test_a_job_does_not_grow_on_a_machine_whose_library_has_been_upgraded_under_its_agent(site, tmp_path):
    client, old = site.client, tmp_path / "installed" / "pyfftw-1.0.dist-info"
    old.mkdir(parents=True)
    (old / "METADATA").write_text("Name: pyfftw\nVersion: 1.0\n")
    site.host("upgraded", {"PYTHONPATH": str(old.parent)})
    (tmp_path / "job" / "user.py").write_text(LIBRARY_USER)
    site.brake.touch()
    params = {"brake": str(site.brake), "tries": True}
    job = client.submit(f"{tmp_path}/job/user.py:Job", params, workers=1, policy="fixed").id
    eventually(lambda: client.job(job).saved)

    (old / "METADATA").write_text("Name: pyfftw\nVersion: 2.0\n")
    old.rename(old.with_name("pyfftw-2.0.dist-info"))
    eventually(lambda: any(machine.arithmetic.get("pyfftw") == "2.0" for machine in client.machines()))
    site.host("new", {"PYTHONPATH": str(old.parent)})
    client.scale(job, 2)
    assert "pyfftw is 2.0, not 1.0" in site.waits_for_a_match(job)
    assert (client.job(job).workers, client.job(job).arithmetic["pyfftw"]) == (1, "1.0")


def test_a_job_goes_back_if_it_first_imports_a_library_that_was_installed_under_its_worker(site, tmp_path):
    (installed := tmp_path / "installed").mkdir()
    site.host("upgraded", {"PYTHONPATH": str(installed)})
    late = "    def result(self, block, state):\n        self.tries = True\n        self.setup(block)\n"
    (tmp_path / "job" / "user.py").write_text(LIBRARY_USER + late)
    site.brake.touch()
    params = {"brake": str(site.brake), "tries": False}
    job = site.client.submit(f"{tmp_path}/job/user.py:Job", params, workers=1, policy="fixed").id
    eventually(lambda: site.client.job(job).iteration)
    (installed / "pyfftw-2.0.dist-info").mkdir()
    (installed / "pyfftw-2.0.dist-info" / "METADATA").write_text("Name: pyfftw\nVersion: 2.0\n")
    site.digest(job)
    assert site.client.job(job).rollbacks == 1


def test_installing_a_library_strands_only_the_programs_in_which_python_has_run(site, tmp_path):
    client, before = site.client, site.host("before")
    site.brake.touch()
    waits = f"while [ -e {site.brake} ]; do sleep 0.1; done"
    scripts = waits, f"{sys.executable} -c pass; {waits}"
    plain, user = jobs = [client.run(["sh", "-c", script], 1, directory=tmp_path / "job").id for script in scripts]
    for job in jobs:
        eventually(lambda job=job: (client.job(job).saved or 0) > 3)
        client.suspend(job)
        eventually(lambda job=job: client.job(job).state == "suspended")

    before.terminate()
    (installed := tmp_path / "installed" / "pyfftw-9.9.dist-info").mkdir(parents=True)
    (installed / "METADATA").write_text("Name: pyfftw\nVersion: 9.9\n")
    eventually(lambda: all(machine.state != "up" for machine in client.machines()))
    site.host("after", {"PYTHONPATH": str(installed.parent)})
    for job in jobs:
        client.resume(job)
    site.brake.unlink()
    assert client.wait(plain, 90).state == "completed"
    assert "pyfftw is 9.9, not " in site.waits_for_a_match(user)
