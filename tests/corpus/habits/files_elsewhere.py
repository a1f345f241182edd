"""Files that a job makes, finds or clears outside its own directory."""

import shutil

from tests.corpus.writing import cases, habit, write_probe


def probe(folder, body):
    """Each block has a path of its own, `self.own`, in the folder `OUT`."""
    (folder.parent / "out").mkdir()
    top = f"import shutil, sys\nfrom pathlib import Path\nfrom mpi4py import MPI\nOUT = '{folder.parent}/out'"
    write_probe(folder, body, f"{top}\nBase.own = Path(OUT, str(MPI.COMM_WORLD.rank))")


@habit
@cases(
    ("make", "remove"),
    [
        ("open(self.own, 'w').close()", "os.remove(self.own)"),
        ("self.own.write_text('deck')", "self.own.rename(f'{self.own}.used')"),
        ("self.log = open(self.own, 'w'); self.log.write('head')", "self.own.rename(f'{self.own}.used')"),
        ("self.own.mkdir(exist_ok=True); (self.own / 'deck').write_text('1')", "shutil.rmtree(self.own)"),
        ("os.system(f'echo > {self.own}')", "os.system(f'rm {self.own}')"),
    ],
)
def removed_by_setup(folder, make, remove):
    body = f"""
        def build(self): {make}
        def start(self, block): {remove}
        def see(self, block): return self.own.exists()
    """
    probe(folder, body)


@habit
def removed_and_made_again(folder):
    body = """
        def build(self): self.own.write_text("1")
        def see(self, block):
            was_there = self.own.exists()
            self.own.unlink() if was_there else self.own.write_text("1")
            return was_there == (block.iteration % 2 == 0)
    """
    probe(folder, body)


@habit
@cases("hook", ["build(self)", "cache(self, block)"])
def new_folders(folder, hook):
    body = f"""
        def {hook}:
            os.mkdir(self.own)
            os.makedirs(self.own / "a" / "b")
            os.symlink("a", self.own / "link")
            with open(self.own / "log", "x") as log: log.write("0")
        def see(self, block):
            with open(self.own / "log", "a") as log: log.write("1")
            return (self.own / "log").read_text() == "01" + "1" * block.iteration
    """
    probe(folder, body)


@habit
def first_free_name(folder):
    body = """
        def cache(self, block):
            for number in range(100):
                try: os.mkdir(f"{OUT}/{number}")
                except FileExistsError: continue
                return Path(f"{OUT}/{number}/new").touch()
        def see(self, block): pass
    """
    probe(folder, body)
    (folder.parent / "out/0").mkdir()


SCRIPTS = {
    "sh begin.sh {self.own.name}": ": > OUT/$1",
    "N={self.own.name} sh begin.sh": 'out="OUT"\ncd "$out" && rm -f "${N}"',
    "{sys.executable} begin.py {self.own.name}": "import sys\nopen(f'OUT/{sys.argv[1]}', 'w').close()",
}
APPENDS_BY_PROGRAM = """
def cache(self, block): os.system(f"COMMAND")
def see(self, block):
    os.system(f"echo >> {self.own}")
    return self.own.stat().st_size - block.iteration
"""


def with_script(folder, command, script):
    probe(folder, APPENDS_BY_PROGRAM.replace("COMMAND", command))
    (folder / "begin.sh").write_text(script.replace("OUT", f"{folder.parent}/out"))
    shutil.copy(folder / "begin.sh", folder / "begin.py")


@habit
@cases("command", SCRIPTS)
def cleared_by_a_script(folder, command):
    with_script(folder, command, SCRIPTS[command])


@habit
def log_shortened_by_a_script(folder):
    script = "if test -e OUT/$1; then echo > OUT/$1.log; else echo the first time > OUT/$1.log; fi"
    with_script(folder, "sh begin.sh {self.own.name}", script)


@habit
def written_by_a_thread(folder):
    body = """
        def cache(self, block): os.system("true")
        def start(self, block):
            import threading
            (thread := threading.Thread(target=self.own.write_text, args=["draft"])).start()
            thread.join()
        def see(self, block): pass
    """
    probe(folder, body)
