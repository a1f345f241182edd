"""A job that begins by clearing its output, in Python, in compiled code or with a program."""

import subprocess

from tests.corpus.writing import cases, habit, write_probe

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


def probe_that_logs(folder, clear):
    """Each run begins by clearing what the one before has left, and returns the log."""
    body = f"""
        def cache(self, block):
            self.out = out = f"{folder.parent}/{{block.index}}"
            {clear}
        def see(self, block):
            with open(f"{{self.out}}/log", "a") as file:
                print(block.iteration, file=file)
            return open(f"{{self.out}}/log").read()
    """
    write_probe(folder, body, "import shutil\nfrom pathlib import Path")


@habit
@cases("how", CLEARING)
def cleared(folder, how):
    probe_that_logs(folder, CLEARING[how])
    probe_that_logs(folder, CLEARING[how])


@habit
@cases("source", COMPILED)
def emptied_by_compiled_code(folder, source):
    clear = "os.makedirs(out, exist_ok=True); ctypes.CDLL('./begin.so').begin(log := f'{out}/log'.encode(), len(log))"
    probe_that_logs(folder, clear)
    (folder / source).write_text(COMPILED[source])
    compiler = {"c": "cc", "cpp": "c++", "f90": "gfortran"}[source.partition(".")[2]]
    subprocess.run([compiler, "-O1", "-shared", "-fPIC", source, "-o", "begin.so"], cwd=folder, check=True)


@habit
def lock_folder(folder):
    clear = (
        "os.makedirs(out, exist_ok=True); os.mkdir(f'{out}/lock'); os.system(f'echo > {out}/lock/deck'); "
        "shutil.rmtree(f'{out}/lock'); assert not os.path.exists(f'{out}/lock')"
    )
    probe_that_logs(folder, clear)


@habit
def kept_calls(folder):
    body = """
        remove = os.remove
        def build(self): self.calls = [os.rename, os.mkdir]
        def see(self, block):
            self.later = os.rmdir
            self.remove(tempfile.mkstemp()[1])
            return [pickle.loads(pickle.dumps(one)) is one for one in (*self.calls, self.later)]
    """
    write_probe(folder, body, "import pickle")


@habit
def emptied_by_a_script(folder):
    (folder / "begin.sh").write_text(f": > {folder.parent}/$1")
    body = f"""
        def cache(self, block): os.system(f"sh begin.sh {{block.index}}")
        def see(self, block):
            with open(f"{folder.parent}/{{block.index}}", "a") as file:
                return file.write("x") and file.tell()
    """
    write_probe(folder, body)


@habit
def removed_by_setup(folder):
    body = f"""
        def cache(self, block): return open(path := f"{folder.parent}/{{block.index}}", "w").close() or path
        def start(self, block): os.remove(block.cache)
        def see(self, block): return os.path.exists(block.cache)
    """
    write_probe(folder, body)
