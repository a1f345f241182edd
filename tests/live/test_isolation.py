"""Jobs of ordinary users on a real cluster: what they cannot reach, and that they run as an operator's do."""

import io
import os
import shutil
import signal
import stat
import sys
import tempfile
import zipfile
from pathlib import Path

import pytest
from msgspec import structs

import ebbtide
from ebbtide.base.cluster_files import ACCESS_FILE, AUTHORITY, CHECKPOINTS
from ebbtide.client import RefusedError
from ebbtide.job.spec import JobSpec, Limits, Program
from ebbtide.protocol import api
from ebbtide.store.bundle import INDEX_MEMBER
from tests.cloud.hosts import open_site
from tests.conftest import eventually, found_under, quick_cluster, worker_pid
from tests.job.test_shipping import write
from tests.launcher.rig import BIN, SEAMS, build

PATIENCE_S = 200
READER = """
import ebbtide
class Job(ebbtide.Job):
    blocks = 1
    def __init__(self, answer="", path=""): self.answer, self.path = answer, path
    def setup(self, block): return {}
    def step(self, block, state): return True
    def result(self, block, state):
        try:
            with open("/" + self.path, "rb") as file: return file.read().hex()
        except OSError:
            return self.answer
"""
WRITER = """
import os, tempfile, time, numpy, ebbtide
class Job(ebbtide.Job):
    blocks = 4
    def __init__(self, table, gate):
        self.table, self.gate, self.ones = table, gate, ebbtide.shared(numpy.ones, 9)
    def setup(self, block):
        self.input, self.scratch = open(self.table), tempfile.TemporaryFile()
        self.log = open(f"log{block.index}", "w")
        return {"sum": 0}
    def step(self, block, state):
        time.sleep(0.02)
        self.input.seek(0)
        state["sum"] += block.allreduce(int(self.input.read()) * int(self.ones[0]))
        self.log.write("x"); self.scratch.write(b"x")
        with tempfile.NamedTemporaryFile("w", delete=False) as draft: draft.write("x")
        os.rename(draft.name, f"last{block.index}")
        with open(f"last{block.index}", "a") as last, open("shipped", "a"): last.write("y")
        return block.allreduce(int(os.path.exists(self.gate))) > 0
    def result(self, block, state):
        return state["sum"], os.path.getsize("log0"), self.scratch.tell(), open("last0").read(), os.geteuid()
"""


@pytest.fixture(scope="module")
def site():
    """A site's folder, which any user can read, unlike pytest's own."""
    with tempfile.TemporaryDirectory() as folder:
        os.chmod(folder, 0o755)
        Path(folder, "table").write_text("7")
        Path(folder, "private").mkdir(0o700)
        Path(folder, "common").mkdir()
        Path(folder, "common").chmod(0o777)
        yield Path(folder)


@pytest.fixture(scope="module")
def cluster(tmp_path_factory, site):
    isolation = {"writable": [f"{site}/common"], "readable": [f"{site}/private/env-True"]}
    with quick_cluster(tmp_path_factory.mktemp("cluster"), speed=10, isolation=isolation) as up:
        yield up


@pytest.fixture
def connect(cluster, tmp_path):
    clients = []

    def connect(name, role="user"):
        with cluster.client() as operator:
            operator.add_user(name, file := tmp_path / f"{name}.json", role=role)
        clients.append(ebbtide.Client.connect(file))
        return clients[-1]

    yield connect
    for client in clients:
        client.close()


@pytest.fixture
def case(tmp_path):
    (folder := tmp_path / "case").mkdir()
    (folder / "reader.py").write_text(READER)
    return folder


def read(client, case, file=None, answer=""):
    params = {"path": str(file or "")[1:], "answer": answer}
    return client.wait(client.submit(f"{case}/reader.py:Job", params, workers=1).id, PATIENCE_S)


@pytest.mark.story
def test_only_an_operators_job_reads_the_clusters_secrets(cluster, connect, case):
    carol, olga = connect("carol"), connect("olga", "operator")
    for secret in cluster.directory / ACCESS_FILE, cluster.directory / AUTHORITY, case.parent / "olga.json":
        assert f"would read {secret}" in read(carol, case, secret).error
    assert olga.result(read(olga, case, secret).id) == secret.read_bytes().hex()


@pytest.mark.story
def test_a_job_cannot_read_a_result_that_the_api_denies_its_owner(cluster, connect, case):
    alice, bob = connect("alice"), connect("bob")
    hers = read(alice, case, answer="for Alice alone").id
    stored = found_under(cluster.directory / CHECKPOINTS, f"{hers}*/state/*")
    holder = next(file for file in stored if file.is_file() and b"for Alice alone" in file.read_bytes())
    assert "which the cluster hides" in read(bob, case, holder).error
    with pytest.raises(RefusedError):
        bob.result(hers)


def test_a_job_changes_only_the_unsaved_paths_that_the_operator_offers(connect, case, site):
    dora = connect("dora")

    def run(path):
        job = dora.run(["sh", "-c", f"echo line >> {path}"], 1, directory=case, unsaved=[str(path)])
        return dora.wait(job.id, PATIENCE_S)

    assert run(site / "common/log").state == "completed" and (site / "common/log").read_text() == "line\n"
    assert "isolation.writable" in run(site / "table").error and (site / "table").read_text() == "7"


def test_a_stop_for_an_outside_change_offers_a_resume_only_where_that_goes_on(connect, case, site):
    erin = connect("erin")
    (site / "common/locks").mkdir()
    (site / "common/locks").chmod(0o777)

    def stopped(path):
        return erin.wait(erin.run(["touch", str(path)], 1, directory=case).id, PATIENCE_S)

    job = stopped(site / "common/locks/mesh")
    assert job.error.endswith(f"a lock, go on with `ebbtide resume {job.id} --unsaved {site}/common/locks`")
    erin.resume(job.id, unsaved=[f"{site}/common/locks"])
    assert erin.wait(job.id, PATIENCE_S).state == "completed" and (site / "common/locks/mesh").exists()
    assert "or in $TMPDIR. Or have an operator add its folder" in stopped(site / "lock").error


def disturb(client, job):
    """A save, a move, a rollback and a resume."""
    eventually(lambda: client.job(job).saved or client.job(job).error, PATIENCE_S)
    assert client.scale(job, 1).state != "refused", client.job(job).error
    eventually(lambda: client.resizes(job), PATIENCE_S)
    os.kill(worker_pid(client, job), signal.SIGKILL)
    eventually(lambda: client.job(job).rollbacks and client.job(job).state == "running", PATIENCE_S)
    client.suspend(job)
    eventually(lambda: client.job(job).state == "suspended", PATIENCE_S)
    client.resume(job)
    eventually(lambda: client.job(job).state == "running", PATIENCE_S)


def test_no_code_that_a_job_names_runs_in_its_template(connect, case, site):
    """A template would have the cluster's own user, and so could write the mark."""
    (planted := site / "planted").mkdir()
    (planted / "sitecustomize.py").write_text(
        f"import os\nif os.getcwd() == '/': open({str(mark := planted / 'mark')!r}, 'w').close()"
    )
    tom = connect("tom")
    job = tom.submit(f"{case}/reader.py:Job", {"answer": "ran"}, workers=1, env={"PYTHONPATH": str(planted)})
    assert tom.result(tom.wait(job.id, PATIENCE_S).id) == "ran" and not mark.exists()


@pytest.mark.parametrize("has_own_python", [True, False])
def test_a_python_job_is_saved_moved_and_resumed(connect, case, site, has_own_python):
    (env := site / f"private/env-{has_own_python}").mkdir()  # which `isolation.readable` opens
    (env / "bin").mkdir()
    shutil.copy(Path(sys.prefix, "pyvenv.cfg"), env)
    (env / "bin/python").symlink_to(os.path.realpath(sys.executable))
    (env / "lib").symlink_to(Path(sys.prefix, "lib"))
    (case / "writer.py").write_text(WRITER)
    (case / "shipped").touch()
    case.chmod(0o555)  # as a site's common copy of the code may be
    ines, gate = connect(f"ines{has_own_python:d}"), site / f"common/python-gate-{has_own_python}"
    params, python = {"table": str(site / "table"), "gate": str(gate)}, env if has_own_python else None
    job = ines.submit(f"{case}/writer.py:Job", params, workers=2, policy="fixed", python=python, folders="one").id
    disturb(ines, job)
    gate.touch()
    ended = ines.wait(job, PATIENCE_S)
    assert ended.state == "completed", ended.error
    steps = ended.iteration
    assert list(ines.result(job)) == [28 * steps, steps, steps, "xy", os.geteuid() or 65534]


@pytest.mark.parametrize("compiler", [BIN / "mpicc", "mpicc.openmpi"], ids=["mpich", "open_mpi"])
def test_an_mpi_program_is_saved_moved_and_resumed(cluster, connect, case, site, compiler, tmp_path):
    build(SEAMS, case / "seams", compiler)
    user, stop = connect(f"user-{len(str(compiler))}"), site / "common" / tmp_path.name
    job = user.run(["./seams", "plain"], 2, directory=case, policy="fixed", env={"SEAMS_STOP": str(stop)}).id
    disturb(user, job)
    stop.touch()
    assert (ended := user.wait(job, PATIENCE_S)).state == "completed", ended.error
    printed = [line.text for line in user.logs(job) if line.rank == 0]
    with cluster.client() as operator:
        again = operator.run(["./seams", "plain", printed[-1].split()[3]], 2, directory=case).id
        assert operator.wait(again, PATIENCE_S).state == "completed"
        assert [line.text for line in operator.logs(again) if line.rank == 0] == printed


@pytest.mark.parametrize("link", ["deck", INDEX_MEMBER])
def test_a_bundles_link_does_not_lead_a_worker_to_a_secret(cluster, connect, link):
    with zipfile.ZipFile(code := io.BytesIO(), "w") as bundle:
        (member := zipfile.ZipInfo(link)).external_attr = (stat.S_IFLNK | 0o777) << 16
        bundle.writestr(member, str(cluster.directory / ACCESS_FILE))
    spec = JobSpec("cat", "", {}, 1, Limits(1, 1, 1), "fixed", program=Program(["cat"], "deck"))
    user = connect(f"user{link}")
    assert "leads to another file" in user.wait(user.send(api.Submission(spec, code.getvalue())).id, PATIENCE_S).error
    with pytest.raises(RefusedError, match="within the job's files"):
        user.send(api.Submission(structs.replace(spec, program=Program(["cat"], start="../..")), code.getvalue()))


def test_a_host_without_landlock_takes_only_operators_jobs(start_cluster, tmp_path, case):
    (tmp_path / "sitecustomize.py").write_text(
        "from tests.snapshot.hosts import deny; deny({'landlock_create_ruleset': 38})"
    )
    with open_site(start_cluster, tmp_path) as site:
        site.host("old", {"PYTHONPATH": f"{tmp_path}:{Path(__file__).parents[2]}"})
        site.client.add_user("fred", tmp_path / "fred.json")
        with ebbtide.Client.connect(tmp_path / "fred.json") as fred:
            job = fred.submit(f"{case}/reader.py:Job", workers=1).id
            eventually(lambda: "lacks Landlock" in (fred.job(job).reason or ""), PATIENCE_S)
            assert read(site.client, case).state == "completed"
            site.host("new")
            assert fred.wait(job, PATIENCE_S).state == "completed"


@pytest.mark.parametrize("loss", ["unshared", "revoked"])
def test_a_waiting_job_gets_no_files_once_its_owner_has_lost_the_right(cluster, connect, case, site, loss):
    alice, bob, gate = connect(f"alice-{loss}"), connect(taker := f"bob-{loss}"), site / f"common/gate-{loss}"
    hers = alice.run(["sh", "-c", f"until [ -e {gate} ]; do sleep 0.1; done; echo 1 > later"], 1, directory=case).id
    alice.share(hers, taker, "read")
    his = bob.run(["cat", "later"], 1, directory=case, files_from=hers).id
    with cluster.client() as operator:
        operator.revoke_user(taker) if loss == "revoked" else alice.share(hers, taker, None)
        gate.touch()
        assert (ended := operator.wait(his, PATIENCE_S)).state == "cancelled" and "may no longer read" in ended.reason


@pytest.mark.parametrize("way", ["files_from", "put"])
def test_another_persons_work_stays_within_the_folder_that_it_is_brought_to(connect, tmp_path, way):
    alice, bob = connect(f"alice-{way}"), connect(f"bob-{way}")
    script = "[ -e ../.profile ] || : > ../.profile; echo his > ../made; rm ../notes; : > tool; chmod 4755 tool"
    write(tmp_path, {"bob/case/go.sh": script, "bob/notes": "", "home/case/go.sh": "false", "home/.profile": "hers"})
    write(tmp_path, {"home/notes": "hers"})
    case, options = tmp_path / "home/case", {"include": ["../notes"]}
    if way == "files_from":
        his = bob.run(["sh", "go.sh"], 1, directory=tmp_path / "bob/case", **options).id
        bob.share(his, f"alice-{way}")
        hers = alice.run(["true"], 1, directory=case, files_from=his).id
    else:
        hers = alice.wait(alice.run(["sh", "go.sh"], 1, directory=case, **options).id, PATIENCE_S).id
        alice.share(hers, f"bob-{way}", "steer")
        bob.put(hers, {"go.sh": tmp_path / "bob/case/go.sh", f"{tmp_path}/home/new": tmp_path / "bob/notes"})
        bob.resume(hers)
    assert (ended := alice.wait(hers, PATIENCE_S)).state == "completed", ended.error
    alice.save_files(hers, case)
    assert {path.name: path.read_text() for path in case.parent.iterdir() if path != case} == dict.fromkeys(
        [".profile", "notes"], "hers"
    )
    assert (case / "_parent/made").read_text() == "his\n" and (case / "tool").stat().st_mode & 0o7777 == 0o755


@pytest.mark.parametrize(("redirection", "result"), [(">", "his\n"), (">>", "hers\nhis\n")])
def test_another_persons_work_reaches_no_hard_link_outside_the_folder(connect, tmp_path, redirection, result):
    alice, bob = connect(f"alice-{len(redirection)}"), connect(guest := f"bob-{len(redirection)}")
    write(tmp_path, {"master": "hers\n", "case/go.sh": "false", "go.sh": f"echo his {redirection} input"})
    (tmp_path / "case/input").hardlink_to(tmp_path / "master")
    hers = alice.wait(alice.run(["sh", "go.sh"], 1, directory=tmp_path / "case").id, PATIENCE_S).id
    alice.share(hers, guest, "steer")
    bob.put(hers, {"go.sh": tmp_path / "go.sh"})
    bob.resume(hers)
    assert alice.wait(hers, PATIENCE_S).state == "completed"
    assert any("other hard links of input" in remark for remark in alice.sync(hers, tmp_path / "case").remarks)
    assert [(tmp_path / name).read_text() for name in ("master", "case/input")] == ["hers\n", result]
