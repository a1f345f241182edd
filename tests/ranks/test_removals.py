"""A build that clears or empties its output, in Python, compiled code or a program, does so only the first time."""

import subprocess

import pytest

from ebbtide.job.ranks import absences, removals
from tests.ranks import moves

CLEARING = {
    "folder": "shutil.rmtree(out, ignore_errors=True); os.mkdir(out)",
    "files": "os.makedirs(out, exist_ok=True); [path.unlink() for path in Path(out).iterdir()]",
    "renaming": "os.path.exists(out) and os.rename(out, f'{out}.old'); os.mkdir(out)",
    "exclusive": "shutil.rmtree(out, ignore_errors=True); os.mkdir(out); open(f'{out}/log', 'x').close()",
    "header": "shutil.rmtree(out, ignore_errors=True); os.mkdir(out); print(1, file=open(f'{out}/log', 'a'))",
    "program": "os.system(f'rm -rf {out}; mkdir {out}')",
    "emptying program": "os.makedirs(out, exist_ok=True); subprocess.run(f'echo > {out}/log', shell=True)",
}
COMPILED = {
    "remove.c": """
        #include <stdio.h>
        void begin(char *path) { remove(path); }
    """,
    "stream.cpp": """
        #include <fstream>
        extern "C" void begin(char *path) { std::ofstream(path) << "header\\n"; }
    """,
    **{
        f"{status}.f90": f"""
        subroutine begin(letters, length) bind(c)
            integer, value :: length
            character :: letters(length)
            character(length) :: path
            path = transfer(letters, path)
            open(11, file=path, status='{status}')
            write(11, *) 'header'
            close(11)
        end
        """
        for status in ("replace", "unknown")
    },
}


def probe_that_logs(tmp_path, clear):
    """Each run begins by clearing what the one before has left, and returns the log."""
    (folder := tmp_path / "job").mkdir(exist_ok=True)
    body = f"""
        def cache(self, block):
            self.out = out = f"{tmp_path}/{{block.index}}"
            {clear}
        def see(self, block):
            with open(f"{{self.out}}/log", "a") as file:
                print(block.iteration, file=file)
            return open(f"{{self.out}}/log").read()
    """
    moves.write_probe(folder, body, "import shutil\nfrom pathlib import Path")
    return folder


@pytest.mark.parametrize("how", [how for how in CLEARING if "program" not in how])
def test_a_rebuild_does_not_clear_output_elsewhere(tmp_path, how):
    folder = probe_that_logs(tmp_path, CLEARING[how])
    assert moves.plainly(folder) == moves.moved(probe_that_logs(tmp_path, CLEARING[how]))


@pytest.mark.parametrize("how", [how for how in CLEARING if "program" in how])
def test_a_job_starts_again_if_a_rebuilds_program_has_destroyed_output_elsewhere(tmp_path, how):
    stop = moves.moved(probe_that_logs(tmp_path, CLEARING[how]))
    assert stop.startswith("lost") and f"emptied or removed {tmp_path}/0/log" in stop


@pytest.mark.parametrize("source", COMPILED)
def test_compiled_code_in_a_rebuild_does_not_empty_a_file_elsewhere(tmp_path, source):
    clear = "os.makedirs(out, exist_ok=True); ctypes.CDLL('./begin.so').begin(log := f'{out}/log'.encode(), len(log))"
    (folder := probe_that_logs(tmp_path, clear)).joinpath(source).write_text(COMPILED[source])
    compiler = {"c": "cc", "cpp": "c++", "f90": "gfortran"}[source.partition(".")[2]]
    subprocess.run([compiler, "-O1", "-shared", "-fPIC", source, "-o", "begin.so"], cwd=folder, check=True)
    assert moves.moved(folder) == moves.plainly(folder)


def test_a_rebuild_removes_what_it_has_made_elsewhere(tmp_path):
    clear = (
        "os.makedirs(out, exist_ok=True); os.mkdir(f'{out}/lock'); os.system(f'echo > {out}/lock/deck'); "
        "shutil.rmtree(f'{out}/lock'); assert not os.path.exists(f'{out}/lock')"
    )
    assert not isinstance(moves.moved(probe_that_logs(tmp_path, clear)), str)


def test_the_guarded_calls_can_be_kept_and_sent_to_a_pool(tmp_path):
    body = """
        remove = os.remove
        def build(self): self.calls = [os.rename, os.mkdir]
        def see(self, block):
            self.later = os.rmdir
            self.remove(tempfile.mkstemp()[1])
            return [pickle.loads(pickle.dumps(one)) is one for one in (*self.calls, self.later)]
    """
    moves.write_probe(tmp_path, body, "import pickle")
    assert moves.moved(tmp_path) == moves.plainly(tmp_path)


def test_a_script_that_empties_a_file_elsewhere_once_more_is_noticed(tmp_path):
    (folder := tmp_path / "job").mkdir()
    (folder / "begin.sh").write_text(f": > {tmp_path}/$1")
    body = f"""
        def cache(self, block): os.system(f"sh begin.sh {{block.index}}")
        def see(self, block):
            with open(f"{tmp_path}/{{block.index}}", "a") as file:
                return file.write("x") and file.tell()
    """
    moves.write_probe(folder, body)
    assert moves.moved(folder).startswith("lost: block 0 could not be restored: a program or library")


def test_what_a_hook_has_removed_elsewhere_is_removed_again(tmp_path):
    (folder := tmp_path / "job").mkdir()
    body = f"""
        def cache(self, block): return open(path := f"{tmp_path}/{{block.index}}", "w").close() or path
        def start(self, block): os.remove(block.cache)
        def see(self, block): return os.path.exists(block.cache)
    """
    moves.write_probe(folder, body)
    assert moves.moved(folder) == moves.plainly(folder)


def test_a_first_build_is_tried_again_if_another_workers_has_taken_its_file_elsewhere(tmp_path):
    (folder := tmp_path / "job").mkdir()
    body = f"""
        def build(self):
            open(new := f"{tmp_path}/{{MPI.COMM_WORLD.rank}}.new", "w").close()
            if not os.path.exists("{tmp_path}/taken"):
                posix.rename(new, "{tmp_path}/taken")
            os.replace(new, new[:-4])
        def see(self, block): return 0
    """
    moves.write_probe(folder, body, "import posix\nfrom mpi4py import MPI")
    assert moves.moved(folder) == [["0"] * moves.STEPS] * moves.BLOCKS


def test_a_shipped_folder_that_a_rebuild_clears_away_does_not_count_as_removed_by_a_hook(tmp_path, monkeypatch):
    for name, value in {"originals": {}, "expected": set(), "excused": set(), "once_absent": set()}.items():
        monkeypatch.setattr(absences, name, value)
    for copy in ("shipped", "work"):
        (folder := tmp_path / copy / "left behind").mkdir(parents=True)
    absences.note_shipped(f"{tmp_path}/shipped", f"{tmp_path}/work")
    build = removals.Removals(f"{tmp_path}/work/", lambda _: False, again=True)
    build.clear_away({str(folder): removals.version_of(str(folder))})
    build.lend_shipped()
    build.close()
    assert not absences.removed()
