"""A job leaves the files that it would under `mpiexec`, or else it says what is wrong and does not end with 0."""

import asyncio
import sys

import pytest

from ebbtide.job.api import JobError
from ebbtide.launcher import lingering
from ebbtide.snapshot.leftovers import Leftover
from tests.launcher.rig import OFTEN, program_spec, python_spec, run, touching

QUIETLY = "> /dev/null 2>&1 &"
STEP = """
import os, subprocess, tempfile, ebbtide
class Job(ebbtide.Job):
    blocks = 1
    def setup(self, block): return {{}}
    def step(self, block, state):
        {code}
        return True
"""


@pytest.fixture
def folder(tmp_path):
    (tmp_path / "case").mkdir()
    return tmp_path / "case"


def script(text, folder, *disturbed):
    """Returns the status, the files and the error stream."""
    outcome, _ = run(program_spec(["sh", "-c", text], 1), folder, *disturbed)
    return outcome.status, outcome.files, outcome.printed.get((0, 2), b"").decode()


def python(code):
    return f"{sys.executable} -c '{code}'"


def step(code, folder):
    (folder / "job.py").write_text(STEP.format(code=code))
    return run(python_spec("job.py:Job", 1), folder)[0].files


@pytest.mark.parametrize("child", ["(sleep 0.5; echo late) > out 2>&1 &", f"(sleep 0.5; echo late > out) {QUIETLY}"])
def test_a_child_that_outlives_its_rank_finishes_its_file(folder, child):
    assert script(child, folder) == (0, {"out": b"late\n"}, "")
    assert step(f"os.system({child!r})", folder) == {"out": b"late\n"}


@pytest.mark.parametrize(
    "child",
    ["sleep 900 > log 2>&1 &", python("import os; out, _ = os.pipe(); os.fork() or os.read(out, 1)") + " > log 2>&1"],
    ids=["sleep", "a pool's worker"],
)
def test_a_child_that_can_do_no_more_is_killed_unsaid(folder, child):
    assert script(child, folder) == (0, {"log": b""}, "")


def test_a_child_that_must_be_killed_is_named_with_its_file(folder):
    status, files, said = script("(echo begun; sleep 900; echo ended) > log 2>&1 &", folder)
    assert (status, files) == (1, {"log": b"begun\n"})
    assert "left sh, sleep running, which had to be killed, so 'log' may be incomplete" in said


def test_a_childs_forbidden_change_stops_the_job_though_its_rank_has_ended(folder, tmp_path):
    with pytest.raises(JobError, match=f"would change {tmp_path}/out"):
        script(f"(sleep 0.5; echo late > {tmp_path}/out) {QUIETLY}", folder)


@pytest.mark.parametrize(("is_running", "spoils"), [(False, False), (True, True)], ids=["a monitor", "endless work"])
def test_a_child_with_no_file_open_fails_the_job_only_if_it_is_at_work(monkeypatch, is_running, spoils):
    monkeypatch.setattr(lingering, "LONGEST_WAIT_S" if is_running else "QUIET_S", 0)
    child = Leftover("watch", (), is_running, is_dormant=False, switches=0)
    cut_off = asyncio.run(lingering.wait(lambda: [child]))
    assert cut_off.may_spoil_files == spoils and "left watch running" in str(cut_off)


def test_a_link_that_fails_only_in_a_rank_is_named_at_the_end_though_the_rank_moves(folder, tmp_path):
    (tmp_path / "mesh").write_text("cells")
    stop = tmp_path / "stop"
    text = f"ln {tmp_path}/mesh . 2> /dev/null; until [ -e {stop} ]; do echo; sleep 0.02; done"
    status, _, said = script(text, folder, OFTEN, touching(stop))
    assert status == 1 and f"rank 0 could not link {tmp_path}/mesh as " in said


@pytest.mark.parametrize("use", ["cat mesh; rm mesh", "cat 0<> mesh", "echo more >> mesh"])
def test_a_program_that_takes_a_failed_link_for_made_is_stopped(folder, tmp_path, use):
    (tmp_path / "mesh").write_text("new cells")
    with pytest.raises(JobError, match=f"rank 0 could not link {tmp_path}/mesh as "):
        script(f"echo old cells > mesh; ln -f {tmp_path}/mesh mesh; {use}", folder)


def test_a_nameless_file_from_another_place_gets_its_name_or_that_is_said(folder):
    code = """import ctypes, os; file = os.open("/tmp", os.O_TMPFILE | os.O_WRONLY)
ctypes.CDLL(None).linkat(-100, b"/proc/self/fd/%d" % file, -100, b"result", 0x400)"""
    status, files, said = script(python(code), folder)
    assert (status, files) == (0, {"result": b""}) or (status == 1 and "could not link a nameless file as " in said)


def test_a_rename_of_an_open_file_is_named_if_nothing_makes_up_for_it(folder):
    with pytest.raises(JobError, match=r"could not rename .* to .*/result"):
        step(
            'f = tempfile.NamedTemporaryFile(); __import__("ctypes").CDLL(None).rename(f.name.encode(), b"result")',
            folder,
        )


def test_a_rename_of_an_open_file_to_a_closed_place_stops_the_job(folder, tmp_path):
    with pytest.raises(JobError, match=f"would change {tmp_path}/result"):
        script(f"exec 3> draft; mv draft {tmp_path}/result", folder)


@pytest.mark.parametrize(
    "text",
    [
        "ln {top}/mesh . 2> /dev/null || cp {top}/mesh .",
        ": > mesh; ln -f {top}/mesh . 2> /dev/null || cp {top}/mesh .",
        "exec 3> /dev/shm/f; cat {top}/mesh >&3; mv /dev/shm/f mesh",
    ],
)
def test_a_program_that_copies_instead_completes(folder, tmp_path, text):
    (tmp_path / "mesh").write_text("cells")
    assert script(text.format(top=tmp_path), folder) == (0, {"mesh": b"cells"}, "")


def test_making_a_shared_map_of_an_input_writable_stops_the_job(folder, tmp_path):
    (tmp_path / "mesh").write_text("cells")
    code = f"""import ctypes, os, time; c = ctypes.CDLL(None); c.mmap.restype = ctypes.c_void_p
held = os.open("{tmp_path}/mesh", os.O_RDWR); at = c.mmap(None, 5, 1, 1, held, ctypes.c_long(0)); os.close(held)
while not os.path.exists("{tmp_path}/stop"): print(flush=True); time.sleep(0.02)
c.mprotect(ctypes.c_void_p(at), 5, 3)"""
    with pytest.raises(JobError, match=f"would change {tmp_path}/mesh"):
        script(python(code), folder, OFTEN, touching(tmp_path / "stop"))


def test_names_that_end_as_a_deleted_ones_do_keep_their_files_through_moves(folder, tmp_path):
    stop = tmp_path / "stop"
    text = f"""mkdir 'd (deleted)'; cd 'd (deleted)'; exec 3> 'f (deleted)'; echo first >&3; mkfifo -m 666 p
        until [ -e {stop} ]; do echo; sleep 0.02; done; echo second >&3; stat -c %a p >&3; rm p"""
    assert script(text, folder, OFTEN, touching(stop)) == (0, {"d (deleted)/f (deleted)": b"first\nsecond\n666\n"}, "")


@pytest.mark.parametrize(
    "code",
    [
        'os.makedirs("/".join(["d" * 199] * 20))',
        'os.makedirs("a/" + "/".join(["d" * 199] * 17)); os.rename("a", "b" * 250)',
    ],
    ids=["made", "renamed"],
)
def test_a_path_too_long_to_save_stops_the_job_by_name(folder, code):
    with pytest.raises(JobError, match="would make a path of"):
        script(python(f"import os; {code}"), folder)


def test_a_name_too_long_for_any_host_only_fails(folder):
    assert script(f"! mkdir {'d' * 3600} 2> /dev/null", folder) == (0, {}, "")
