"""A job treats what `.ebbtideignore` lists, and the file that takes its output, as it would here, or stops by name."""

import subprocess
from subprocess import DEVNULL

import pytest

from ebbtide.job.loading import placeholders
from ebbtide.snapshot.stand_in import KEPT_FOLDER
from tests.job.test_shipping import write
from tests.launcher.rig import BIN
from tests.programs.test_run import PATIENCE_S, contents, plainly

BEFORE = """printf 'out/\\n*.h5\\n' > .ebbtideignore; mkdir -p out/deep; ln -s deep/old out/latest
    for name in out/old out/deep/old a.h5 b.h5 c.h5; do echo $name > $name; done"""


@pytest.fixture(scope="module")
def client(shared_cluster):
    with shared_cluster.client() as connected:
        yield connected


@pytest.fixture
def case(tmp_path):
    (tmp_path / "top/case").mkdir(parents=True)
    return tmp_path / "top/case"


@pytest.fixture
def run(shared_cluster, case):
    def run(script, redirection=""):
        line = f'{BIN}/ebbtide run -C {shared_cluster.directory} -n 1 sh -ec "$0" {redirection}'
        command = ["sh", "-c", line, script]
        return subprocess.run(command, cwd=case, stdin=DEVNULL, capture_output=True, text=True, timeout=PATIENCE_S)

    return run


@pytest.mark.parametrize(
    "script",
    [
        "rm -rf out; mkdir out; echo job > out/new; rm -f a.h5",
        "mkdir -p out; echo job > out/new; echo job > a.h5; ls -R . out; stat -c '%s %a' b.h5",
        "mv out out.old; mv b.h5 x; mv a.h5 b.h5; mv x a.h5; mv c.h5 c.old; echo job > c.h5; chmod 600 c.old",
        "mv a.h5 $TMPDIR; mv $TMPDIR/a.h5 out/deep",
    ],
)
def test_ignored_names_end_as_they_would_here(run, client, case, script):
    printed, left = plainly(case, BEFORE, script)
    done = run(script)
    assert (done.returncode, done.stdout, contents(case.parent)) == (0, printed, left), done.stderr
    had = {f"{name}\n" for name in ("out/old", "out/deep/old", "a.h5", "b.h5", "c.h5")}
    assert had <= {path.read_text() for path in case.rglob("*") if path.is_file()}
    client.save_files(done.stderr.split()[2], case)
    assert contents(case.parent) == left


def test_a_read_stops_by_name_until_the_file_is_put(run, client, case):
    subprocess.run(["sh", "-ec", BEFORE], cwd=case, check=True)
    done = run("if [ -e a.h5 ]; then cat a.h5 > seen; fi; echo more >> a.h5")
    job = done.stderr.split()[2]
    assert done.returncode == 1 and f"`ebbtide put {job} {case}/a.h5`" in done.stderr
    client.put(job, [case / "a.h5"]), client.resume(job)
    assert client.wait(job, PATIENCE_S).state == "completed" and not client.sync(job, case).failures
    names = "seen", "a.h5", f"{KEPT_FOLDER}/{job}/a.h5"
    assert [(case / name).read_text() for name in names] == ["a.h5\n", "a.h5\nmore\n", "a.h5\n"]


def test_an_absolute_path_or_a_link_reads_the_machines_own_file(run, case):
    subprocess.run(["sh", "-ec", f"{BEFORE}; ln -s out/old mesh; cp /bin/echo out/tool"], cwd=case, check=True)
    done = run(f"cp {case}/a.h5 copy; cat copy mesh {case}/out/latest; {case}/out/tool runs")
    assert (done.returncode, done.stdout.split()) == (0, ["a.h5", "out/old", "out/deep/old", "runs"]), done.stderr


@pytest.mark.parametrize(
    ("script", "stop"),
    [("mkdir -p out/new; cp out/old out/new/a", ""), ("rm -rf out", "case/out/"), ("mv out old", "would rename")],
)
def test_an_ignored_folder_with_too_many_files_is_the_machines_own(client, case, monkeypatch, script, stop):
    subprocess.run(["sh", "-ec", BEFORE], cwd=case, check=True)
    monkeypatch.setattr(placeholders, "MOST_IN_FOLDERS", 2)
    job = client.wait(client.run(["sh", "-ec", script], 1, directory=case).id, PATIENCE_S)
    client.sync(job.id, case)
    assert (job.state, (case / "out/old").exists()) == ("failed" if stop else "completed", True)
    assert stop in job.error if stop else (case / "out/new/a").read_text() == "out/old\n"


@pytest.mark.parametrize("redirection", ["> out.log", "| tee out.log"])
def test_a_script_that_reads_the_commands_output_file_is_stopped(run, case, redirection):
    write(case, {"out.log": ""})
    done = run("echo first; cp out.log seen", redirection)
    assert f"needs {case}/out.log, which was not shipped since the command's own output" in done.stderr
    assert not (case / "seen").exists()


def test_output_follows_its_file_when_the_script_moves_that(run, case):
    done = run("echo first; mkdir results; mv *.log results; echo last", "> out.log")
    assert (done.returncode, (case / "results/out.log").read_text()) == (0, "first\nlast\n")
    assert {path.name for path in case.iterdir()} == {"results", ".ebbtide-notes"}


@pytest.mark.parametrize("name", ["$CASE/stage", "../stage", "$CASE/../new/stage"])
def test_a_resumed_job_does_not_find_what_its_failed_ending_has_brought_back(run, client, case, tmp_path, name):
    (case.parent / "new").mkdir() if "new" in name else None
    (case / "link").symlink_to("../new") if "new" in name else None
    done = run(f"CASE={case}; [ -e {name} ] || echo computed; echo once >> {name}; [ -e {tmp_path}/mended ]")
    job, made = done.stderr.split()[2], case / name.replace("$CASE", ".")
    assert (done.returncode, done.stdout, made.read_text()) == (1, "computed\n", "once\n"), done.stderr
    (tmp_path / "mended").touch()
    client.resume(job)
    assert (ended := client.wait(job, PATIENCE_S)).state == "completed", ended.error
    assert [line.text for line in client.logs(job) if line.stream == 1][-1:] == ["computed\n"]
    assert not client.sync(job, case).failures and made.read_text() == "once\n"
    assert not (case / KEPT_FOLDER).exists()


def test_an_absolute_path_never_means_a_file_that_came_after_the_submission(client, case, tmp_path):
    write(case, {"venv/pyvenv.cfg": "left out\n"})
    script = f"until [ -e {tmp_path}/go ]; do sleep 0.1; done; cat {case}/venv/pyvenv.cfg {case}/log > seen"
    job = client.run(["sh", "-c", f"{script}; echo second > {case}/log"], 1, directory=case)
    write(tmp_path, {"top/case/log": "another run's\n", "go": ""})
    assert (ended := client.wait(job.id, PATIENCE_S)).state == "completed", ended.error
    assert not client.sync(job.id, case).failures
    assert [(case / name).read_text() for name in ("seen", "log")] == ["left out\n", "second\n"]


PROBE = r"""
#include <stdio.h>
int main(int count, char **words) {
    FILE *old = fopen("a.h5", "r");
    if (old && count > 1) fgetc(old);
    if (old) fclose(old), rename("a.h5", "backup");
    return fputs("new", fopen("a.h5", "w")) < 0;
}
"""


def test_a_program_may_open_an_ignored_file_only_to_see_that_it_exists(run, case):
    """GROMACS does that before it backs up its old output."""
    subprocess.run(["sh", "-ec", f"{BEFORE}; cc -o probe -x c -"], cwd=case, input=PROBE, text=True, check=True)
    assert (done := run("./probe and read")).returncode == 1 and f"the job needs {case}/a.h5" in done.stderr
    assert (done := run("./probe")).returncode == 0, done.stderr
    assert [(case / name).read_text() for name in ("backup", "a.h5")] == ["a.h5\n", "new"]


def test_a_resumed_job_never_reads_its_later_version_of_an_ignored_file(run, client, case, tmp_path):
    subprocess.run(["sh", "-ec", BEFORE], cwd=case, check=True)
    job = run(f"cat {case}/a.h5 > seen; echo later > a.h5; [ -e {tmp_path}/mended ]").stderr.split()[2]
    (tmp_path / "mended").touch()
    client.resume(job)
    assert f"`ebbtide result {job} --files {case}`" in (client.wait(job, PATIENCE_S).error or "")
    client.save_files(job, case), client.resume(job)
    assert client.wait(job, PATIENCE_S).state == "completed" and not client.sync(job, case).failures
    assert [(case / name).read_text() for name in ("seen", "a.h5")] == ["a.h5\n", "later\n"]


def test_nor_does_it_find_its_later_file_in_an_ignored_folder_with_too_many_files(client, case, tmp_path, monkeypatch):
    monkeypatch.setattr(placeholders, "MOST_IN_FOLDERS", 1)
    subprocess.run(["sh", "-ec", BEFORE], cwd=case, check=True)
    job = client.run(["sh", "-c", f"echo once >> out/new; [ -e {tmp_path}/mended ]"], 1, directory=case).id
    assert client.wait(job, PATIENCE_S).exit_status == 1 and not client.sync(job, case).failures
    (tmp_path / "mended").touch()
    client.resume(job)
    assert (ended := client.wait(job, PATIENCE_S)).state == "completed", ended.error
    assert not client.sync(job, case).failures and (case / "out/new").read_text() == "once\n"


def test_the_stop_for_a_renamed_file_gives_the_command_for_its_new_name_too(run, case):
    subprocess.run(["sh", "-ec", BEFORE], cwd=case, check=True)
    said = run("mv a.h5 old.h5; cat old.h5").stderr
    assert all(f"`ebbtide put {said.split()[2]} {case}/{name}`" in said for name in ("a.h5", "old.h5"))
