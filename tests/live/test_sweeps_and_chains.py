"""Arrays of cases, their fetching by a pattern, jobs that start from another's files, and cases of many files."""

import json
import os
import subprocess
import time

import pytest
from msgspec import structs

from ebbtide.base.tomlfile import ConfigError
from ebbtide.client import ClientError, RefusedError, upload
from ebbtide.client.submission import JobConfig, prepare
from ebbtide.job.loading import shipping
from ebbtide.protocol import api
from tests.conftest import eventually, run_command
from tests.job.test_shipping import write
from tests.live.test_repeats_and_arrays import GROW

PATIENCE_S = 180


@pytest.fixture
def client(shared_cluster, tmp_path, monkeypatch):
    monkeypatch.setenv("EBBTIDE_CLUSTER", str(shared_cluster.directory))
    (case := tmp_path / "case").mkdir()
    monkeypatch.chdir(case)
    with shared_cluster.client() as client:
        yield client


@pytest.fixture
def case(client, tmp_path):
    return tmp_path / "case"


def shell(client, script, ranks=1, **options):
    return client.run(["sh", "-ec", script], ranks, **options).id


def files_of(client, job, folder):
    ended = client.wait(job, PATIENCE_S)
    assert ended.state == "completed", ended.error or ended.reason
    return {str(path.relative_to(folder)): path.read_text() for path in client.save_files(job, folder)}


def ebbtide(*words):
    done = run_command(*words, cwd=os.getcwd())
    assert done.returncode == 0, done.stderr
    return done.stdout


@pytest.mark.story
def test_a_sweep_is_meshed_and_solved_case_by_case_and_fetched_by_a_pattern(case, tmp_path):
    write(case, {f"case{index}/deck": f"{index}0" for index in range(3)})
    array = "run", "-n", "1", "--array", "0-2", "--directory", "case{index}", "--parsable"
    ebbtide(*array, "--name", "meshed", "sh", "-c", "echo $(($(cat deck) + 1)) > mesh")
    solve = *array, "--name", "solved", "--files-from", "meshed-{index}", "--submission-id", tmp_path.name
    solve += "sh", "-c", "echo $(($(cat mesh) * 2)) > lift"
    assert ebbtide(*solve) == ebbtide(*solve)
    ebbtide("wait", "solved-*")
    fetched = json.loads(ebbtide("result", "solved-*", "--files", ".", "--json"))
    assert fetched == {f"solved-{index}": [f"case{index}/lift", f"case{index}/mesh"] for index in range(3)}
    ebbtide("result", "solved-*", "--files", "../all")
    for index, lift in enumerate(["2\n", "22\n", "42\n"]):
        assert (case / f"case{index}/lift").read_text() == (tmp_path / f"all/solved-{index}/lift").read_text() == lift


def test_a_pattern_gives_each_jobs_result_by_its_name(client, case):
    write(case, {"grow.py": GROW})
    client.submit_array(JobConfig("grow.py:Grow", params={"rate": "{index}"}, name="rated", array="3,5"))
    ebbtide("wait", "rated-*")
    assert json.loads(ebbtide("result", "rated-*", "--json")) == {"rated-3": 3, "rated-5": 5}


PREPARES = """
import numpy as np
import ebbtide

class Job(ebbtide.Job):
    blocks = 1

    def __init__(self, path, value):
        np.save(path, np.full(3, value))
        self.field = ebbtide.Input(path)

    def setup(self, block):
        return {}

    def step(self, block, state):
        return True

    def result(self, block, state):
        return int(self.field[0])
"""


def test_no_job_of_an_array_gets_the_input_that_another_has_made_under_the_same_name(client, case, tmp_path):
    write(case, {"prepares.py": PREPARES})
    (scratch := tmp_path / "scratch").mkdir()
    params = {"path": str(scratch / "field.npy"), "value": "{index}"}
    with pytest.raises(ClientError, match=r"field\.npy changed"):
        client.submit_array(JobConfig("prepares.py:Job", params=params, unsaved=[str(scratch)], array="3,5"))


def test_an_attached_run_in_another_directory_brings_its_files_there(case):
    write(case, {"wing/deck": "7"})
    ebbtide("run", "-n", "1", "--directory", "wing", "cp", "deck", "out")
    assert (case / "wing/out").read_text() == "7"


@pytest.mark.parametrize("size", [1, upload.INLINE_BYTES])
def test_an_array_of_one_folder_is_packed_once_and_each_job_has_its_own_copy(client, case, tmp_path, monkeypatch, size):
    write(case, {"mesh": "m" * size, "deck": "old"})
    packed, pack = [], shipping.write
    monkeypatch.setattr(shipping, "write", lambda *given: packed.append(pack(*given)) or packed[-1])
    gate = shell(client, f"until [ -e {tmp_path}/go ]; do sleep 0.1; done", directory=tmp_path / "case")
    packed.clear()
    config = JobConfig(command=["sh", "-c", "echo {index} $(wc -c < mesh) > out"], ranks=1, array="1-3", after=[gate])
    first, *others = client.submit_array(config, tmp_path.name)
    assert len(packed) == 1
    assert [job.id for job in client.submit_array(config, tmp_path.name)] == [job.id for job in (first, *others)]
    client.delete(client.cancel(first.id).id)
    (tmp_path / "go").touch()
    assert [files_of(client, job.id, tmp_path / job.id) for job in others] == [{"out": f"{n} {size}\n"} for n in (2, 3)]


def test_files_are_uploaded_again_if_the_job_that_had_them_is_gone(client, case, tmp_path):
    write(case, {"mesh": "m" * upload.INLINE_BYTES})
    submission = prepare(JobConfig(command=["sh", "-c", "wc -c < mesh > out"], ranks=1))
    first = client.send(submission).id
    with pytest.raises(RefusedError) as refusal:
        client.send(structs.replace(submission.bare(), code=b"other files", upload_of=first))
    assert refusal.value.code == api.NO_SUCH_UPLOAD
    client.delete(client.wait(first, PATIENCE_S).id)
    assert files_of(client, client.send(submission).id, tmp_path / "out") == {"out": f"{upload.INLINE_BYTES}\n"}


@pytest.mark.parametrize("folders", ["one", "each"])
def test_a_chain_passes_on_changes_links_and_removals(client, case, tmp_path, folders):
    write(case, {"deck": "coarse\n", "old/stale": "", "kept": "k"})
    mesh = shell(
        client, "echo fine > deck; rm -r old; mkdir poly; echo 1 > poly/points; ln -s poly/points p; ln deck twin"
    )
    solve = shell(
        client, "[ $PMI_RANK = 1 ] || { cat deck p > solved; echo more >> twin; }", 2, files_from=mesh, folders=folders
    )
    post = shell(client, "echo $(cat solved deck) $(ls) > report", files_from=solve)
    report = files_of(client, post, tmp_path / "out")["report"].split()
    assert report[:4] == ["fine", "1", "fine", "more"]
    assert {"kept", "p", "poly", "old"} & set(report) == {"kept", "p", "poly"}
    client.delete(mesh, solve)
    client.save_files(post, case)
    assert ((case / "p").read_text(), (case / "old").exists()) == ("1\n", False)
    assert (case / f".ebbtide-kept/{post}/deck").read_text() == "coarse\n"


def test_a_job_in_another_folder_gets_what_the_first_has_made(client, case, tmp_path):
    write(case, {"a/system/deck": "1\n", "a/own": "", "b/own": "mine\n"})
    first = shell(client, "echo 2 >> system/deck; rm own", directory="a")
    client.wait(first, PATIENCE_S)
    second = shell(client, "cat system/deck own > out", directory="b", files_from=first)
    assert files_of(client, second, tmp_path / "out")["out"] == "1\n2\nmine\n"


def test_a_python_job_starts_from_a_programs_files(client, case):
    write(case, {"grow.py": GROW.replace('{"size": 0}', '{"size": int(open("size").read())}')})
    job = client.submit("grow.py:Grow", files_from=shell(client, "echo 41 > size"))
    assert client.result(client.wait(job.id, PATIENCE_S).id) == 42


@pytest.mark.parametrize("skew_s", [5, 0, -3600])
def test_a_job_stops_if_the_user_has_changed_a_file_since_the_first_job_did(client, case, skew_s):
    first = shell(client, "echo coarse > mesh")
    files_of(client, first, case)
    assert client.wait(shell(client, "cat mesh", files_from=first), PATIENCE_S).state == "completed"
    written_ns = (case / "mesh").stat().st_mtime_ns
    write(case, {"mesh": "mended\n"})
    os.utime(case / "mesh", ns=(written_ns + skew_s * 10**9,) * 2)
    stopped = client.wait(shell(client, "cat mesh", files_from=first), PATIENCE_S)
    assert stopped.state == "failed"
    assert "has changed 'mesh', and so have you" in stopped.error


def test_the_version_that_the_first_job_began_with_is_known_by_its_contents_and_not_by_its_time(client, case):
    write(case, {"deck": "old\n"})
    shipped_ns = (case / "deck").stat().st_mtime_ns
    first = shell(client, "echo job > deck")
    os.utime(case / "deck", (time.time() + 3600,) * 2)
    touched = shell(client, "grep job deck", files_from=first)
    write(case, {"deck": "new\n"})
    os.utime(case / "deck", ns=(shipped_ns,) * 2)
    edited = [shell(client, "cat deck", files_from=job) for job in (first, touched)]
    assert client.wait(touched, PATIENCE_S).state == "completed"
    for job in edited:
        assert "has changed 'deck', and so have you" in client.wait(job, PATIENCE_S).error


def test_a_chain_goes_on_after_its_first_job_is_resumed_and_a_suspended_job_keeps_the_files(client, case, tmp_path):
    wait = f"until [ -e {tmp_path}/%s ]; do sleep 0.1; done; "
    first = shell(client, wait % "go" + "echo 1 > mesh")
    second = shell(client, "echo began; " + wait % "on" + "cat mesh > out", files_from=first)
    client.cancel(first)
    assert client.wait(second, PATIENCE_S).state == "cancelled"
    (tmp_path / "go").touch()
    client.wait(client.resume(first).id, PATIENCE_S)
    client.resume(second)
    eventually(lambda: client.job(second).state == "running", PATIENCE_S)
    client.delete(first)
    client.suspend(second)
    eventually(lambda: client.job(second).state == "suspended", PATIENCE_S)
    (tmp_path / "on").touch()
    assert files_of(client, client.resume(second).id, tmp_path / "out") == {"mesh": "1\n", "out": "1\n"}


def test_a_repeat_must_take_its_files_from_the_same_job(client, tmp_path):
    first, other = shell(client, "true"), shell(client, "true")
    assert len({shell(client, "true", files_from=first, submission_id=tmp_path.name) for _ in range(2)}) == 1
    for changed in {"files_from": other}, {"after": [first]}:
        with pytest.raises(RefusedError, match="different job"):
            shell(client, "true", submission_id=tmp_path.name, **changed)


def test_a_case_of_many_files_runs_and_one_changed_file_is_noticed_under_its_old_time(client, case, tmp_path):
    write(case, {f"processor{rank}/{name}": "" for rank in range(100) for name in range(210)} | {"processor7/U": "1"})
    script = "echo $(find . -type f | wc -l) $(cat processor7/U)"
    first = shell(client, script, submission_id=tmp_path.name)
    before = (field := case / "processor7/U").stat()
    field.write_text("2")
    os.utime(field, ns=(before.st_atime_ns, before.st_mtime_ns))
    with pytest.raises(RefusedError, match="different job"):
        shell(client, script, submission_id=tmp_path.name)
    for job, said in (first, "21001 1\n"), (shell(client, script), "21001 2\n"):
        assert client.wait(job, PATIENCE_S).state == "completed"
        assert said in [line.text for line in client.logs(job)]


def test_an_array_makes_each_remark_once(client, case):
    subprocess.run(["cc", "-shared", "-xc", "/dev/null", "-o", library := case.parent / "libown.so"], check=True)
    build = ["cc", "-xc", "-", "-xnone", "-o", "solver", "-Wl,--no-as-needed", f"-L{library.parent}", "-lown"]
    subprocess.run([*build, f"-Wl,-rpath,{library.parent}"], input=b"int main() {}", cwd=case, check=True)
    said = run_command(
        "run", "-n", "1", "--array", "1-3", "--name", "own", "--", "./solver", "{index}", cwd=case
    ).stderr
    assert said.count(f"needs libraries that every machine must have: {library}") == 1


def test_an_array_with_a_missing_directory_makes_no_job(client, case):
    write(case, {"case0/deck": "", "case1/deck": ""})
    with pytest.raises(ConfigError, match="no directory case2"):
        client.submit_array(JobConfig(command=["true"], ranks=1, directory="case{index}", name="gap", array="0-2"))
    assert not [job for job in client.jobs() if job.name.startswith("gap")]
