"""`--environment`: software that the hosts lack. A rank must never need, or get, the files of the original."""

import contextlib
import hashlib
import os
import shutil
import subprocess
import sys
import sysconfig
import venv
from pathlib import Path

import pytest
from msgspec import structs

from ebbtide.agent import environments as kept
from ebbtide.client import Client, RefusedError
from ebbtide.client.submission import JobConfig, prepare
from ebbtide.cloud.hosts.messages import host_of
from ebbtide.job.api import JobError
from ebbtide.job.loading.environment import locate, pack_software
from ebbtide.store import environments
from tests.conftest import eventually, run_command
from tests.job.test_shipping import write
from tests.live.test_repeats_and_arrays import GROW
from tests.snapshot.hosts import DOCKER

TOOLS = Path(sys.executable).parent
PATIENCE_S = 150


def make_environment(folder, table="7\n"):
    """Like conda's, its files name it by its absolute path: in a link, and in a script's first line and its text."""
    write(folder, {"conda-meta/history": "", "share/table": table, "pkgs/download": ""})
    write(folder, {"bin/look-up": f"#!{folder}/bin/shell\ncat {folder}/share/table\n"})
    shutil.copy("/bin/sh", folder / "bin/shell-1.0")
    (folder / "bin/shell").symlink_to(folder / "bin/shell-1.0")
    (folder / "bin/look-up").chmod(0o700)
    return folder


def printed(client, job):
    status = client.wait(job, PATIENCE_S)
    assert status.state == "completed", status.error
    return b"".join(line.data for line in client.logs(job, saved=True) if line.rank is not None).decode()


@pytest.fixture
def case(tmp_path, monkeypatch):
    (tmp_path / "case").mkdir()
    monkeypatch.chdir(tmp_path / "case")
    return tmp_path / "case"


@pytest.fixture
def uploads(monkeypatch):
    made, upload = [], environments.upload
    monkeypatch.setattr(environments, "upload", lambda *given: made.append(upload(*given)))
    return made


@pytest.mark.long
@pytest.mark.parametrize("denied", [{}, DOCKER], ids=["namespaces", "plain"])
def test_a_program_moves_rolls_back_and_resumes_on_hosts_that_lack_it(start_cluster, tmp_path, case, denied):
    software, plain, pace = make_environment(tmp_path / "software/envs/solver"), tmp_path / "plain", tmp_path / "pace"
    plain.mkdir(), pace.symlink_to("skewed"), (software / "lib").mkdir()
    subprocess.run(["cc", "-shared", "-xc", "/dev/null", "-o", software / "lib/libown.so"], check=True)
    linking = f"-L{software}/lib", f"-Wl,-rpath,{software}/lib", "-Wl,--no-as-needed", "-lown"
    source = Path(__file__).with_name("swell.c")
    subprocess.run([TOOLS / "mpicc", "-O2", source, "-o", software / "bin/swell", *linking], check=True)
    expected = subprocess.check_output([TOOLS / "mpiexec", "-n", "2", software / "bin/swell", "3000", "-"], cwd=plain)
    cluster = start_cluster(cloud={"kind": "hosts", "boot_s": [0, 60]}, tuning={"save_every_s": 1})

    def join(name):
        script = f"import tests.snapshot.hosts as h, ebbtide.cli.main as m; h.deny({denied}); m.main()"
        options = f"--name={name}", "--slots=2", f"--scratch={tmp_path / 'scratch'}"
        command = [sys.executable, "-c", script, "join", cluster.directory / "join.json", *options]
        process = stack.enter_context(subprocess.Popen(command, cwd=Path(__file__).parents[2]))
        stack.callback(process.kill)
        eventually(lambda: name in [host.name for host in client.hosts()], PATIENCE_S)
        return process

    def saves_on(host):
        def look():
            status = client.job(job)
            assert not status.has_stopped, status.error
            return status.state == "running" and {*map(host_of, status.machines)} == {host} and status

        since = eventually(look, PATIENCE_S).iteration
        return eventually(lambda: (status := look()) and (status.saved or 0) > since and status, PATIENCE_S)

    with contextlib.ExitStack() as stack, cluster.client() as client:
        script = f"swell 3000 {pace}; look-up > looked-up-$PMI_RANK"  # which first reads it on the last host
        job = client.run(["sh", "-ec", script], 2, environment=software, policy="fixed").id
        shutil.rmtree(tmp_path / "software")
        first = join("a")
        saves_on("a")
        second = join("b")
        first.terminate()
        assert saves_on("b").rollbacks == 0
        third = join("c")
        second.kill()
        assert saves_on("c").rollbacks == 1
        client.suspend(job)
        eventually(lambda: client.job(job).state == "suspended", PATIENCE_S)
        third.terminate(), third.wait(PATIENCE_S)
        join("d")
        client.resume(job)
        saves_on("d")
        pace.unlink()
        assert printed(client, job) == expected.decode()
        files = {path.name: path.read_bytes() for path in client.save_files(job, tmp_path / "fetched")}
        looked_up = {"looked-up-0": b"7\n", "looked-up-1": b"7\n"}
        assert files == {path.name: path.read_bytes() for path in plain.iterdir()} | looked_up
        assert len(list(tmp_path.glob("scratch/*/environments/*/whole-*"))) == 4


def test_it_is_uploaded_and_unpacked_once_and_a_changed_or_spoilt_one_anew(cluster, client, tmp_path, case, uploads):
    def look_up():
        jobs.append(client.run(["look-up"], 1, environment=software).id)
        return printed(client, jobs[-1])

    software, jobs = make_environment(tmp_path / "software"), []
    assert look_up() == "7\n"
    [mark] = cluster.directory.glob("**/environments/*/whole-*")
    array = JobConfig(command=["sh", "-c", "look-up # {index}"], ranks=1, array="1-2", environment=str(software))
    jobs += [job.id for job in client.submit_array(array)]
    assert [printed(client, jobs[1]), printed(client, jobs[2]), look_up()] == ["7\n"] * 3
    assert len(uploads) == 1 and mark.exists()
    assert not Path(f"{mark.parent}/tree{software}/pkgs").exists()

    Path(f"{mark.parent}/tree{software}/share/table").write_text("9\n")
    assert (look_up(), len(uploads)) == ("7\n", 1)
    write(software, {"share/table": "8\n"})
    assert (look_up(), len(uploads)) == ("8\n", 2)

    def packs():
        return list(cluster.directory.glob("checkpoints/environments/**/*.index"))

    client.delete(*jobs[1:])
    eventually(lambda: len(packs()) == 1, PATIENCE_S)
    client.delete(jobs[0])
    eventually(lambda: not packs(), PATIENCE_S)


def test_a_job_runs_what_was_shipped_though_the_host_has_other_files_at_that_path(client, tmp_path, case):
    software = make_environment(tmp_path / "software")
    submission = prepare(JobConfig(command=["look-up"], ranks=1, environment=str(software)))
    write(software, {"bin/look-up": "#!/bin/sh\necho 1", "bin/shell-1.0": "", "share/table": "2"})
    assert printed(client, client.send(submission).id) == "7\n"


def test_one_that_the_store_has_lost_is_named_and_uploaded_again(cluster, client, tmp_path, case, uploads):
    software = make_environment(tmp_path / "software")
    client.set_pool(max_machines=0)
    first = client.run(["look-up"], 1, environment=software).id
    for file in cluster.directory.glob("checkpoints/environments/*/*/*.*"):
        if not file.name.endswith((".open", ".index", ".copy")):
            file.write_bytes(bytes(file.stat().st_size))
    client.set_pool(max_machines=2)
    assert "environment is lost" in client.wait(first, PATIENCE_S).error
    assert (printed(client, client.run(["look-up"], 1, environment=software).id), len(uploads)) == ("7\n", 2)
    assert printed(client, client.resume(first).id) == "7\n"  # on the machine that has just failed to fetch it


def test_a_job_cannot_change_it_and_a_user_gets_only_what_they_have_uploaded(cluster, client, tmp_path, case, uploads):
    software = make_environment(case / "env")
    job = client.run(["sh", "-c", "env/bin/look-up; echo 1 > env/share/table"], 1, environment="env")
    assert (
        f"change {software}/share/table, but a shipped environment is read-only"
        in client.wait(job.id, PATIENCE_S).error
    )
    submission = prepare(JobConfig(command=["look-up"], ranks=1, environment="env"))
    client.add_user("other", tmp_path / "other.json")
    with Client.connect(tmp_path / "other.json") as other:
        with pytest.raises(RefusedError, match="upload them again"):
            other.send(submission.bare())
        false = structs.replace(submission.spec.environment, sha256=hashlib.sha256().hexdigest())
        with pytest.raises(RefusedError, match="does not have the hash"):
            other.send(structs.replace(submission, spec=structs.replace(submission.spec, environment=false)))
        shutil.rmtree(software)
        assert printed(other, other.send(submission).id) == "7\n"


@pytest.mark.long
def test_a_python_job_and_a_script_run_in_a_virtual_environment_of_their_project(cluster, client, case):
    venv.create(case / ".venv", symlinks=True)
    [packages] = case.glob(".venv/lib/*/site-packages")
    ours = f"import site; site.addsitedir({sysconfig.get_path('purelib')!r})\n"
    write(packages, {"ours.pth": ours, "only_here.py": "SIZE = 41"})
    write(case, {"grow.py": "import only_here\n" + GROW.replace('{"size": 0}', '{"size": only_here.SIZE}')})
    assert run_command("check", "grow.py:Grow", "--environment", ".venv", cwd=case).returncode == 0
    client.set_pool(max_machines=0)
    options = "--environment", ".venv", "--parsable", "-C", cluster.directory
    job = run_command("submit", "grow.py:Grow", *options, cwd=case).stdout.strip()
    code = "import sys, only_here; print(sys.prefix, only_here.SIZE)"
    script = client.run(["python", "-c", code], 1, environment=".venv").id
    shutil.rmtree(case / ".venv")
    client.set_pool(max_machines=2)
    assert client.result(client.wait(job, PATIENCE_S).id) == 42
    assert printed(client, script) == f"{case}/.venv 41\n"


@pytest.mark.long
def test_check_runs_a_program_in_a_read_only_copy_of_it(case):
    software = make_environment(case / "env")
    options = "check", "--environment", "env", "-n", "2", "--", "sh", "-ec"
    steps = "for step in $(seq 40); do [ $(look-up) = 7 ]; sleep 0.1; done"
    said = run_command(*options, steps, cwd=case).stdout
    assert "can be moved" in said and "exits with status" not in said
    assert "read-only" in run_command(*options, "echo 1 > env/share/table", cwd=case, status=1).stderr
    assert (software / "share/table").read_text() == "7\n"


def test_what_is_no_environment_or_holds_the_job_is_refused_by_name(tmp_path, case):
    make_environment(tmp_path)
    os.mkfifo(make_environment(tmp_path / "piped") / "pipe")
    causes = {"absent": "no conda or virtual", "..": "cannot lie within its environment", "../piped": "it is a pipe"}
    for given, cause in causes.items():
        with pytest.raises(JobError, match=cause):
            prepare(JobConfig(command=["true"], ranks=1, environment=given))


def test_a_host_evicts_the_longest_unused_and_never_one_in_use(tmp_path):
    for age in range(kept.MOST_UNUSED + 3):
        write(folder := tmp_path / str(age), {"tree/file": "", "whole-x": ""})
        if age == kept.MOST_UNUSED + 2:
            kept.hold(folder)
        os.utime(folder, (1000 - age,) * 2)
    kept._evict(tmp_path)
    for left in "*/tree", "*/whole-x":
        assert {int(one.parent.name) for one in tmp_path.glob(left)} == {*range(kept.MOST_UNUSED), kept.MOST_UNUSED + 2}


def test_the_kernel_refuses_a_change_that_the_tracer_does_not_look_at(client, case):
    make_environment(case / "env")
    script = "import os; print(bool(os.statvfs('env/share').f_flag & os.ST_RDONLY))"
    assert printed(client, client.run(["/usr/bin/python3", "-c", script], 1, environment="env").id) == "True\n"


@pytest.mark.parametrize("place", ["case/env", "soft/env"])
def test_a_way_out_of_it_leads_where_it_does_from_its_usual_path(client, tmp_path, case, place):
    software = make_environment(tmp_path / place)
    write(software.parent, {"tables/factor": "6\n"})
    (software / "tables").symlink_to("../tables")
    script = f"cat {software}/tables/factor {software}/../tables/factor $(realpath {software}/bin)/../../tables/factor"
    assert printed(client, client.run(["sh", "-c", script], 1, environment=software).id) == "6\n" * 3


def test_a_virtual_environment_goes_whole_and_of_its_pythons_prefix_only_pythons_folders(tmp_path):
    write(tmp_path, {"local/bin/python3": "", "local/lib/os.py": "", "local/share/keyring": "a secret"})
    write(tmp_path, {"venv/pyvenv.cfg": "", "venv/envs/table": "", "venv/bin/tool": ""})
    (tmp_path / "venv/bin/python").symlink_to(tmp_path / "local/bin/python3")
    archive = pack_software(locate(str(tmp_path / "venv")))
    kept.unpack(archive.file, tmp_path / "host")
    top = tmp_path / "host/tree" / tmp_path.relative_to("/")
    files = {str(path.relative_to(top)) for path in top.rglob("*") if path.is_file() and not path.is_symlink()}
    assert files == {"local/bin/python3", "local/lib/os.py", "venv/pyvenv.cfg", "venv/envs/table", "venv/bin/tool"}


def test_a_pythons_folder_that_is_a_link_goes_as_one(tmp_path):
    write(tmp_path, {"local/bin/python3": "", "local/arch/lib/os.py": "", "venv/pyvenv.cfg": "", "venv/bin/tool": ""})
    (tmp_path / "venv/bin/python").symlink_to(tmp_path / "local/bin/python3")
    for name, target in {"lib": "arch/lib", "lib64": "lib", "include": ".."}.items():
        (tmp_path / "local" / name).symlink_to(target)
    located = locate(str(tmp_path / "venv"))
    assert located.roots == (tmp_path / "venv", tmp_path / "local/bin", tmp_path / "local/arch/lib")
    assert set(located.links) == {tmp_path / "local" / name for name in ("lib", "lib64", "include")}


def test_links_to_it_come_back_with_its_usual_path_and_never_replace_it(client, case):
    software = make_environment(case / "env")
    job = client.run(["sh", "-c", "touch -h env; ln -s $(realpath env/share/table) table"], 1, environment="env").id
    printed(client, job)
    client.save_files(job, case)
    assert not software.is_symlink() and (case / "table").readlink() == software / "share/table"


@pytest.mark.parametrize("making", ["mkdir -p .git/refs", "ln -s store .git", "echo gitdir: store > .git"])
def test_a_job_stops_before_it_makes_a_folder_that_its_user_has_and_that_was_not_shipped(client, case, making):
    write(case, {".git/HEAD": "mine", "__pycache__/old": ""})
    job = client.wait(client.run(["sh", "-c", f"mkdir __pycache__ && {making}"], 1).id, PATIENCE_S)
    assert f"would make {case}/.git, which you have already" in job.error and "--include .git" in job.error
