"""Saved work on a real cluster: resuming ended jobs, starting from another job, limits, shutdown and adoption."""

import os
import re
import shutil
import signal
import time
from pathlib import Path

import pytest

import ebbtide
from ebbtide import JobError
from ebbtide.base.history import History
from ebbtide.client import RefusedError
from ebbtide.client.errors import DamagedDataError
from ebbtide.cloud.simulated.messages import KillMachine
from ebbtide.cluster import ConfigError, up
from ebbtide.job.spec import CheckpointRef
from ebbtide.lab.audit import audit
from ebbtide.store.backends import open_blobs
from ebbtide.store.blobs import DirectorySpec
from ebbtide.store.checkpoint_reader import CheckpointReader
from tests.campaign.injector import Injector
from tests.conftest import eventually, found_under, run_command
from tests.live.chain import answer

CHAIN = f"{Path(__file__).with_name('chain.py')}:Chain"


def submit(client, from_job=None, keep_iterating=None, **params):
    return client.submit(CHAIN, params, workers=2, policy="fixed", from_job=from_job, keep_iterating=keep_iterating).id


def result(client, job):
    status = client.wait(job, 100)
    assert status.state == "completed", status.error
    return client.result(job)


def assert_right(client, job, iterations):
    assert result(client, job) == answer(*[31] * iterations)
    assert [iteration for iteration, _, _ in client.outputs(job)] == list(range(iterations))


def assert_clean(cluster):
    cluster.down()
    assert audit(cluster.history).complaints == []


@pytest.mark.parametrize("crash", [False, True])
def test_a_failure_in_the_result_hook_costs_no_iteration(start_cluster, tmp_path, crash):
    cluster, trap = start_cluster(tuning={"max_rollbacks": 2}), tmp_path / "trap"
    trap.touch()
    with cluster.client() as client:
        job = submit(client, trap=str(trap), crash=crash)
        status = client.wait(job, 100)
        assert (status.state, status.saved) == ("failed", 30)
        assert ("SIGSEGV" if crash else "licence server") in status.error
        assert result(client, submit(client, job, trap=None)) == answer(*[31] * 30)
        trap.unlink()
        client.resume(job)
        assert_right(client, job, 30)
    assert_clean(cluster)


def test_the_traceback_of_a_failed_step_shows_only_the_jobs_own_code(client):
    error = client.wait(submit(client, nap_s=-1), 100).error
    assert error.count('File "') == 1 and "time.sleep(self.nap_s)" in error


@pytest.mark.story
def test_a_job_starts_from_another_and_outlives_its_files(start_cluster):
    cluster = start_cluster(speed=20)
    client = cluster.client()
    words = 3 << 20  # so that the copy takes several objects, and the workers read it themselves
    source = submit(client, iterations=10, words=words)
    assert_right(client, source, 10)
    with pytest.raises(RefusedError, match="4 blocks and the new job has 6"):
        submit(client, source, blocks=6)
    with pytest.raises(RefusedError, match="no job"):
        submit(client, "nobody")
    client.set_pool(max_machines=0)
    eventually(lambda: not client.machines(), 100)
    extended = submit(client, source, iterations=15, factor=7)
    again = submit(client, source, iterations=10, words=words)
    told = submit(client, source, keep_iterating=False, iterations=15)
    (folder,) = found_under(cluster.directory, f"jobs/{source}.*")
    shutil.rmtree(folder, ignore_errors=True)  # the controller may be deleting the job's images meanwhile
    assert not folder.exists()
    client.set_pool(max_machines=4)
    assert result(client, extended) == answer(*[31] * 10, *[7] * 5)
    assert [iteration for iteration, _, _ in client.outputs(extended)] == list(range(10, 15))
    assert result(client, again) == result(client, told) == answer(*[31] * 10)
    assert_clean(cluster)


DECAY = """
import ebbtide

class Decay(ebbtide.Job):
    blocks = 2
    def __init__(self, rate, iterations=10{more}):
        self.rate, self.iterations = rate, iterations
    def setup(self, block):
        return [1]
    def step(self, block, state):
        state[0] *= self.rate
        return block.iteration + 1 >= self.iterations
    def result(self, block, state):
        return state[0]
"""


def test_a_job_keeps_the_parameters_that_its_code_takes_and_says_which_changed(start_cluster, tmp_path, caplog):
    cluster = start_cluster(speed=20)
    for name, more in {"old": ", label=''", "new": "", "open": ", **others"}.items():
        (tmp_path / f"{name}.py").write_text(DECAY.format(more=more))
    with cluster.client() as client:
        source = client.submit(f"{tmp_path}/old.py:Decay", {"rate": 3, "iterations": 4, "label": "a"}).id
        assert result(client, source) == 3**4
        words = "submit", f"{tmp_path}/new.py:Decay", "-p", "iterations=6", "--from", "decay", "--submission-id", "once"
        done = run_command(*words, "--wait", "-C", cluster.directory, cwd=tmp_path)
        assert done.stdout == f"{3**6}\n" and "kept: rate=3\n" in done.stderr
        assert "changed: iterations=6 (was 4)" in done.stderr and "not take them: label='a'" in done.stderr

        same = client.submit(f"{tmp_path}/open.py:Decay", from_job=source)
        assert same.spec.params == client.job(source).spec.params and same.origin.result_only
        assert "kept: rate=3, iterations=4, label='a'" in caplog.text
        with pytest.raises(JobError, match="label"):
            client.submit(f"{tmp_path}/new.py:Decay", {"label": "a"}, from_job=source)

        client.wait(client.submit(f"{tmp_path}/old.py:Decay", {"rate": 5}).id)  # the name passes to this job
        client.delete(source)
        assert run_command(*words, "--wait", "-C", cluster.directory, cwd=tmp_path).stdout == done.stdout


def test_a_submission_id_is_refused_with_another_source_or_mode(start_cluster, tmp_path):
    (tmp_path / "decay.py").write_text(DECAY.format(more=""))
    with start_cluster(speed=20).client() as client:

        def submit(key, params, **options):
            return client.submit(f"{tmp_path}/decay.py:Decay", params, submission_id=key, **options).id

        first, second = (
            submit(name, {"rate": rate, "iterations": 2}, name=name) for name, rate in (("a", 2), ("b", 3))
        )
        assert (result(client, first), result(client, second)) == (4, 9)
        request = {"params": {"rate": 5, "iterations": 3}, "from_job": first, "keep_iterating": False}
        job = submit("once", **request)
        assert submit("once", **request) == submit("once", **request | {"from_job": "a"}) == job
        changes = [{"from_job": other} for other in (second, "b", "nobody", job, "decay")]
        changes += [{"keep_iterating": True}, {"keep_iterating": None}]
        changes += [{"params": {"iterations": 3}}, {"params": {"rate": 5.0, "iterations": 3}}]
        for change in changes:
            with pytest.raises(RefusedError, match="different job"):
                submit("once", **request | change)


def test_a_deleted_jobs_id_makes_a_job_that_runs_undisturbed_and_passes_the_audit(start_cluster):
    cluster = start_cluster(pool={"max_machines": 1, "spare_machines": 1})
    with cluster.client() as client:
        for factor in 31, 7:
            options = {"workers": 2, "policy": "fixed", "submission_id": "nightly"}
            job = client.with_patience(200).submit(CHAIN, {"factor": factor}, **options).id
            assert result(client, job) == answer(*[factor] * 30)
            assert client.job(job).term == 1
            client.delete(job)
    assert_clean(cluster)


def objects(cluster, job, folder):
    """Largest first."""
    # Unlike `glob`, `os.walk` does not fail on a worker's folder that is deleted meanwhile.
    files = (Path(parent, name) for parent, _, names in os.walk(cluster.directory) for name in names)
    found = (path for path in files if re.search(rf"/jobs/{job}\.[^/]+/{folder}/", str(path)))
    return sorted(found, key=lambda path: -path.stat().st_size)


def lose_both_copies(path):
    for suffix in "", ".copy":
        path.with_suffix(suffix).unlink()


def finish_with_damaged_last_states(cluster, client, **params):
    job = submit(client, iterations=30, nap_s=0.05, words=10_000, **params)
    assert client.wait(job, 100).saved == 30
    store = cluster.directory / "checkpoints"
    saved = eventually(lambda: Injector(cluster, None).recorded("controller", "saved", job=job, iteration=30))[-1]
    ref = CheckpointRef(*(saved[name] for name in CheckpointRef.__struct_fields__))
    for extent in CheckpointReader(open_blobs(DirectorySpec(str(store)))).manifest(ref).states:
        for path in store.glob(f"{extent.key}*"):  # with its copy or its parity
            path.unlink()
    return job


def test_a_job_starts_from_the_older_checkpoint_if_the_newest_is_damaged(start_cluster, tmp_path):
    cluster, trap = start_cluster(tuning={"save_every_s": 0.2}), tmp_path / "trap"
    trap.touch()
    with cluster.client() as client:
        source = finish_with_damaged_last_states(cluster, client, trap=str(trap))
        with pytest.raises(RefusedError, match=r"damaged.*without --result-only"):
            submit(client, source, keep_iterating=False)
        job = submit(client, source, trap=None)
        assert 0 < client.job(job).origin.iteration < 30
        assert result(client, job) == answer(*[31] * 30)
        assert any("is damaged" in line.text for line in client.logs(job))


def test_the_state_that_a_job_starts_from_survives_a_lost_object(start_cluster):
    cluster = start_cluster(speed=20)
    with cluster.client() as client:
        source = submit(client, iterations=10, words=1000)
        assert_right(client, source, 10)
        client.set_pool(max_machines=0)
        eventually(lambda: not client.machines(), 100)
        job, digest = submit(client, source, iterations=10, words=1000), client.digest(source)
        client.delete(source)
        next(path for path in objects(cluster, job, "origin") if path.suffix == ".0").unlink()
        client.set_pool(max_machines=4)
        assert (result(client, job), client.digest(job)) == (answer(*[31] * 10), digest)
        assert client.state(job, 3)["ballast"].tolist() == [3] * 1000


def test_reading_a_damaged_state_leaves_a_completed_job_as_it_was(start_cluster, tmp_path):
    cluster, trap = start_cluster(tuning={"save_every_s": 0.2}), tmp_path / "trap"
    with cluster.client() as client:
        job = finish_with_damaged_last_states(cluster, client, trap=str(trap))
        trap.touch()  # so that a second run would fail
        with pytest.raises(DamagedDataError, match=f"block 0's newest state.*--from {job}.*is intact"):
            client.state(job, 0)
        assert (client.job(job).state, client.job(job).term) == ("completed", 1)
        assert_right(client, job, 30)


class Unrepeatable(ebbtide.Job):
    blocks = 2

    def __init__(self, orders):
        self.orders = orders

    def setup(self, block):
        return {"ballast": bytes(10_000)}

    def step(self, block, state):
        time.sleep(0.02)
        order, _, iteration = Path(self.orders).read_text().partition(" ")
        if order == "fail":
            raise OSError("the input is gone")
        block.emit(order)
        return block.iteration == int(iteration)


def test_output_outlives_the_damaged_checkpoint_that_published_it(start_cluster, tmp_path):
    cluster, orders = start_cluster(tuning={"save_every_s": 1000}), tmp_path / "orders"
    orders.write_text("first -1")
    with cluster.client() as client:
        job = client.submit(Unrepeatable, {"orders": str(orders)}, workers=2, policy="fixed").id
        eventually(lambda: client.job(job).iteration > 3)
        saved, first = client.cancel(job).saved, client.outputs(job)
        assert len(first) == 2 * saved > 0
        lose_both_copies(objects(cluster, job, "state")[0])
        for order, state, more in (("fail", "failed", []), (f"second {saved}", "completed", [0, 1])):
            orders.write_text(order)
            client.resume(job)
            assert client.wait(job, 100).state == state
            assert client.outputs(job) == first + [(saved, block, "second") for block in more]


def test_the_audit_accepts_a_fallback_from_a_damaged_checkpoint_unless_an_injector_lists_the_faults(
    start_cluster, tmp_path
):
    cluster, orders = start_cluster(tuning={"save_every_s": 1000}), tmp_path / "orders"
    with cluster.client() as client:
        orders.write_text("first -1")
        job = client.submit(Unrepeatable, {"orders": str(orders)}, workers=2, policy="fixed").id
        eventually(lambda: client.job(job).iteration > 3)
        client.cancel(job)
        lose_both_copies(objects(cluster, job, "state")[0])
        orders.write_text("first 2")
        client.resume(job)
        assert client.wait(job, 100).state == "completed"
    cluster.down()
    assert audit(cluster.history).complaints == []
    History("injector", cluster.history).note("began")
    assert any("was to begin from setup" in complaint for complaint in audit(cluster.history).complaints)


def test_cancel_and_down_save_a_running_job(cluster, client, tmp_path):
    job = submit(client, iterations=80, nap_s=0.05)
    reached = eventually(lambda: client.job(job).iteration)
    status = client.cancel(job)
    assert (status.state, status.saved >= reached) == ("cancelled", True)
    client.resume(job)
    reached = eventually(lambda: (now := client.job(job).iteration) > status.saved and now)
    assert job in run_command("down", "-C", cluster.directory, cwd=tmp_path).stdout
    with up(cluster.config) as again, again.client() as client:
        status = client.job(job)
        assert (status.state, status.saved >= reached, status.rollbacks) == ("suspended", True, 0)
        assert client.wait(job, 10).stop_cause == "shutdown"
        assert job in run_command("resume", "--all", "-C", cluster.directory, cwd=tmp_path).stdout
        assert_right(client, job, 80)
    assert_clean(cluster)


def test_down_names_a_job_that_could_not_save(start_cluster, tmp_path):
    cluster = start_cluster(tuning={"suspend_s": 1, "save_every_s": 1000})
    with cluster.client() as client:
        job = submit(client, iterations=10_000, nap_s=0.01)
        eventually(lambda: client.job(job).iteration)
    (folder,) = found_under(cluster.directory, f"jobs/{job}.*")
    (folder / "state").touch()  # a file, where its checkpoints need a folder
    assert f"{job} ran out of time" in run_command("down", "-C", cluster.directory, cwd=tmp_path, status=1).stderr


def test_down_names_a_machine_that_is_lost_before_its_job_has_saved(start_cluster):
    def kill_once(news):
        if news.startswith(job) and machines:
            assert Injector(cluster, None).strike(KillMachine(machines.pop()))

    cluster = start_cluster(tuning={"suspend_s": 1000, "save_every_s": 1000})
    with cluster.client() as client:
        job = client.submit(CHAIN, {"iterations": 10_000, "nap_s": 0.01}, workers=1, policy="fixed").id
        eventually(lambda: client.job(job).iteration)
        (machine,) = machines = list(client.job(job).machines)
    (folder,) = found_under(cluster.directory, f"jobs/{job}.*")
    (folder / "state").touch()  # so it cannot save before the machine goes
    said = cluster.down(report=kill_once).unsaved[job]
    assert said.startswith("could not save") and machine in said, said


def test_a_limit_suspends_a_job_and_says_why(cluster, client, tmp_path):
    def ebbtide(*words, status=0):
        return run_command(*words, "-C", cluster.directory, cwd=tmp_path, status=status)

    assert "not a duration" in ebbtide("submit", CHAIN, "--max-time", "soon", status=2).stderr
    done = ebbtide(
        "submit", CHAIN, "-p", "iterations=60", "-p", "nap_s=0.1", "-n", 4, "--max-time", "0.05m", "--wait", status=1
    )
    assert "time limit of 3 s" in done.stderr
    assert client.wait("chain", 10).stop_cause == "limit"
    assert "--max-time" in ebbtide("resume", "chain", status=1).stderr
    ebbtide("resume", "chain", "--max-time", 0)
    assert_right(client, "chain", 60)


def test_a_job_that_finishes_with_no_controller_is_adopted_whole(start_cluster):
    cluster = start_cluster(speed=20, tuning={"redial_s": 2})
    with cluster.client() as client:
        job = submit(client, iterations=60, nap_s=0.04)
        eventually(lambda: client.job(job).state == "running")
        (coordinator,) = (task for task in client.seats(job) if task.role == "coordinator")
        os.kill(cluster.leader().pid, signal.SIGKILL)
        eventually(lambda: found_under(cluster.directory, f"jobs/{job}.*/offers/1/{60:012d}-11-*"))
        os.kill(coordinator.pid, signal.SIGKILL)
        cluster.restart(cluster.services("controller"))
        assert_right(client, job, 60)
        assert (client.job(job).term, client.job(job).rollbacks) == (1, 0)
    assert_clean(cluster)


def test_a_job_of_more_blocks_than_it_may_have_ranks_is_refused(client):
    with pytest.raises(ConfigError, match=r"2100 blocks.*may have 2048"):
        client.submit(CHAIN, {"iterations": 1, "blocks": 2100}, workers=2, policy="fixed")
