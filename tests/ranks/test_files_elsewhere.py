"""What a rebuild makes, finds or has a script clear outside the worker's folder."""

import io
import logging
import posix
import shutil

import pytest

from ebbtide.job.ranks import emptied_files, held_files, remade, removals, rewriting, scripts
from tests.ranks import moves


def probe(tmp_path, body):
    """Each block has a path of its own, `self.own`, in the folder `OUT`."""
    (folder := tmp_path / "job").mkdir()
    (tmp_path / "out").mkdir()
    top = f"import shutil, sys\nfrom pathlib import Path\nfrom mpi4py import MPI\nOUT = '{tmp_path}/out'"
    moves.write_probe(folder, body, f"{top}\nBase.own = Path(OUT, str(MPI.COMM_WORLD.rank))")
    return folder


def always(seen):
    return [[repr(seen)] * moves.STEPS] * moves.BLOCKS


@pytest.mark.parametrize(
    ("make", "remove"),
    [
        ("open(self.own, 'w').close()", "os.remove(self.own)"),
        ("self.own.write_text('deck')", "self.own.rename(f'{self.own}.used')"),
        ("self.log = open(self.own, 'w'); self.log.write('head')", "self.own.rename(f'{self.own}.used')"),
        ("self.own.mkdir(exist_ok=True); (self.own / 'deck').write_text('1')", "shutil.rmtree(self.own)"),
        ("os.system(f'echo > {self.own}')", "os.system(f'rm {self.own}')"),
    ],
)
def test_what_a_hook_has_removed_stays_so(tmp_path, make, remove):
    body = f"""
        def build(self): {make}
        def start(self, block): {remove}
        def see(self, block): return self.own.exists()
    """
    assert moves.moved(probe(tmp_path, body)) == always(False)


def test_a_file_that_a_hook_has_removed_and_made_again_stays(tmp_path):
    body = """
        def build(self): self.own.write_text("1")
        def see(self, block):
            was_there = self.own.exists()
            self.own.unlink() if was_there else self.own.write_text("1")
            return was_there == (block.iteration % 2 == 0)
    """
    assert moves.moved(probe(tmp_path, body)) == always(True)


@pytest.mark.parametrize("hook", ["build(self)", "cache(self, block)"])
def test_a_rebuild_may_make_its_folder_again(tmp_path, hook):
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
    assert moves.moved(probe(tmp_path, body)) == always(True)


@pytest.mark.parametrize("hook", ["build(self)", "cache(self, block)"])
def test_a_first_build_does_not_take_the_folder_of_an_earlier_run(tmp_path, hook):
    folder = probe(tmp_path, f"def {hook}: os.mkdir(self.own); (self.own / 'result').write_text('new')")
    (tmp_path / "out/0").mkdir()
    (tmp_path / "out/0/result").write_text("old")
    assert "FileExistsError" in moves.moved(folder)
    assert (tmp_path / "out/0/result").read_text() == "old"


def test_a_rebuild_that_looks_for_a_free_name_leaves_an_earlier_run_alone(tmp_path):
    body = """
        def cache(self, block):
            for number in range(100):
                try: os.mkdir(f"{OUT}/{number}")
                except FileExistsError: continue
                return Path(f"{OUT}/{number}/new").touch()
        def see(self, block): pass
    """
    folder = probe(tmp_path, body)
    (tmp_path / "out/0").mkdir()
    assert moves.moved(folder) == always(None)
    assert not [*(tmp_path / "out/0").iterdir()]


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


def with_script(tmp_path, command, script):
    folder = probe(tmp_path, APPENDS_BY_PROGRAM.replace("COMMAND", command))
    (folder / "begin.sh").write_text(script.replace("OUT", f"{tmp_path}/out"))
    shutil.copy(folder / "begin.sh", folder / "begin.py")
    return folder


@pytest.mark.parametrize("command", SCRIPTS)
def test_it_is_a_loss_if_a_script_clears_what_programs_have_written(tmp_path, command):
    outcome = moves.moved(with_script(tmp_path, command, SCRIPTS[command]))
    assert str(outcome).startswith("lost: ") and "emptied or removed" in outcome


def test_it_is_no_loss_if_a_script_shortens_its_own_log(tmp_path):
    script = "if test -e OUT/$1; then echo > OUT/$1.log; else echo the first time > OUT/$1.log; fi"
    assert moves.moved(with_script(tmp_path, "sh begin.sh {self.own.name}", script)) == always(1)


def test_a_file_that_another_thread_writes_while_a_hook_runs_is_not_the_blocks(tmp_path):
    """The thread has none of the job's code on its stack, like one that stores a checkpoint."""
    body = """
        def cache(self, block): os.system("true")
        def start(self, block):
            import threading
            (thread := threading.Thread(target=self.own.write_text, args=["draft"])).start()
            thread.join()
        def see(self, block): pass
    """
    folder = probe(tmp_path, body)
    assert moves.moved(folder, between=lambda: (tmp_path / "out/0").unlink(missing_ok=True)) == always(None)


@pytest.mark.parametrize(
    "line", ["rm -rf OUT/$(mktemp)", 'ls OUT; rm -rf "$WORK"/*', "mv lib.so OUT", "rm OUT/$name", "echo >> OUT/log"]
)
def test_a_script_that_only_names_a_folder_does_not_endanger_its_files(tmp_path, monkeypatch, line):
    def endangered(line):
        (tmp_path / "begin.sh").write_text(line.replace("OUT", str(out)))
        patterns = scripts.endangered(["sh", "begin.sh"], str(tmp_path), {})
        return {path for pattern in patterns.items() for path in emptied_files._matches(*pattern)}

    monkeypatch.setattr("ebbtide.job.ranks.removals.is_workers", lambda _: False)  # here it holds for every path
    (out := tmp_path / "out").mkdir()
    (out / "log").touch()
    assert endangered("rm -r OUT") and not endangered(line)


def test_a_command_that_only_names_a_removed_file_does_not_let_a_rebuild_bring_it_back(tmp_path, monkeypatch):
    monkeypatch.setattr(remade, "gone_names", set())
    (task := tmp_path / "1").touch()
    built = remade.BuiltElsewhere([str(task)])
    task.unlink()
    built.sweep()
    built.note_command(f"test -e {task} || cat {task}0")
    task.touch()
    remade.mark([str(task)])
    built.sweep()
    assert not task.exists()


@pytest.mark.parametrize("text", ["2", ""])
@pytest.mark.parametrize("is_swept", [False, True])
def test_a_file_that_a_command_has_made_again_stays_gone_after_its_next_removal(tmp_path, monkeypatch, text, is_swept):
    monkeypatch.setattr(remade, "gone_names", set())
    if text:
        monkeypatch.setattr(remade, "_POLL_S", None)  # so any wait for a mark fails
    (task := tmp_path / "1").write_text("1")
    built = remade.BuiltElsewhere([str(task)])
    task.unlink()
    built.sweep()
    built.note_command(f"printf '{text}' > {task}")
    task.write_text(text)
    if is_swept:
        assert built.save()[1:] == ([], [])
    else:
        assert not built.hides(str(task))
    task.unlink()
    built.sweep()
    task.write_text("1")
    remade.mark([str(task)])
    built.sweep()
    assert not task.exists()


def test_a_restore_leaves_a_removed_file_that_another_block_has_made_since(tmp_path):
    build = removals.Removals(f"{tmp_path}/work/", lambda _: False, again=True)
    build.creates(str(task := tmp_path / "task"))
    task.touch()
    build.note_built()
    task.write_text("of the next step")
    build.remove_again([str(task)])
    assert task.exists()


def test_a_command_may_write_in_a_rebuilds_file_where_it_has_made_one_before(tmp_path, monkeypatch):
    monkeypatch.setattr(remade, "gone_names", set())
    (task := tmp_path / "1").write_text("1")
    built = remade.BuiltElsewhere([str(task)])
    for is_rebuilt in (False, True):
        task.unlink()
        built.sweep()
        built.note_command(f"printf 2 > {task}")
        if is_rebuilt:
            task.touch()
            remade.mark_needed(str(task))
        task.write_text("2")
        assert not built.hides(str(task))


def test_a_rebuild_does_not_mark_a_file_that_a_hook_makes_just_before_it(tmp_path, monkeypatch):
    def hook_is_first(*args):
        with io.FileIO(task, "w") as file:  # once any test has run a job, `open` leads back here
            file.write(b"of a hook")
        return posix.open(*args)

    monkeypatch.setattr(removals, "is_workers", lambda _: False)
    monkeypatch.setattr(rewriting, "_real_os_open", hook_is_first)
    with removals.Removals(f"{tmp_path}/work/", lambda _: False, again=True).in_force():
        rewriting.open_for_build(task := tmp_path / "task", rewriting.flags_of("w"))
    assert task.read_text() == "of a hook" and not remade.is_needed(task.stat())


def test_a_rotated_log_is_not_taken_for_the_file_that_has_got_its_descriptor_and_inode(tmp_path):
    first = logging.FileHandler(log := tmp_path / "log")
    held = held_files.HeldFiles([first.stream.fileno()], {"log": first}, {})
    log.rename(tmp_path / "of another block")
    with first.setStream(log.open("a")):  # so the old stream stands for that block's
        assert not held.save({"log": first}, {})
    first.close()
