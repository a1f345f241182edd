"""What still goes wrong with a job's files."""

import os
import shutil

import h5py
import numpy as np
import pytest

from ebbtide.job.ranks import remade
from ebbtide.runtime.worker import file_copies
from ebbtide.store.files import StoredFile
from tests.conftest import found_under
from tests.data import test_drawn_databases as databases
from tests.data import test_shared_maps as maps
from tests.data.common_files import (
    ConsumesElsewhere,
    DrawnInConstructor,
    OneLogAndALibrary,
    OneLogAndProgramsInSteps,
)
from tests.data.shared_maps import ClearsInItsBuild
from tests.data.test_files_of_all_blocks import run
from tests.ranks import moves
from tests.ranks import test_files_elsewhere as elsewhere
from tests.ranks.test_compiled import build


@pytest.mark.xfail(reason="the kernel does not say who has read a file", strict=False)
@pytest.mark.parametrize("kind", [OneLogAndALibrary, OneLogAndProgramsInSteps])
def test_another_program_may_read_the_log_of_a_job_that_runs_other_code(shared_cluster, tmp_path, kind):
    def read_logs():
        assert [path.read_text() for path in found_under(shared_cluster.directory, "appended")]

    run(shared_cluster, tmp_path, kind, "", (3, *[read_logs] * 5))


@pytest.mark.xfail(reason="stamps would triple the cost of each large map", raises=AssertionError, strict=True)
def test_a_large_map_that_each_worker_has_filled_is_fetched_whole(shared_cluster, tmp_path):
    maps.test_a_map_is_fetched_whole(shared_cluster, tmp_path, "setup, large, filled", 2, ())


@pytest.mark.xfail(reason="nothing shows which files elsewhere a program opens", raises=AssertionError, strict=True)
def test_a_script_that_works_out_a_path_does_not_empty_what_programs_write_there(tmp_path):
    folder = elsewhere.with_script(tmp_path, "sh begin.sh {self.own.name}", ': > "$(cat where)/$1"')
    (folder / "where").write_text(f"{tmp_path}/out")
    assert isinstance(outcome := moves.moved(folder), str) or outcome == elsewhere.always(1)


@pytest.mark.xfail(reason="a build must find the files that it makes", raises=AssertionError, strict=False)
def test_a_program_does_not_find_a_removed_file_elsewhere_while_its_block_is_built_again(shared_cluster, tmp_path):
    run(shared_cluster, tmp_path, ConsumesElsewhere, "a program looks", (4,))


@pytest.mark.xfail(
    reason="a discarded build's file may be the only one of its kind", raises=AssertionError, strict=True
)
def test_a_file_whose_name_a_discarded_build_has_drawn_is_not_fetched(shared_cluster, tmp_path):
    files, _ = run(shared_cluster, tmp_path, DrawnInConstructor, "", ())
    assert len(files) == DrawnInConstructor.blocks


@pytest.mark.xfail(reason="how such a connection was set up is not known", raises=AssertionError, strict=True)
def test_a_database_with_a_drawn_name_and_a_factory_moves(shared_cluster, tmp_path):
    option = "factory=sqlite3.Connection"
    databases.test_a_move_starts_the_job_again_only_if_it_has_a_factory(shared_cluster, tmp_path, option, rollbacks=0)


@pytest.mark.xfail(reason="it looks as if each worker had filled the other's half", raises=AssertionError, strict=True)
def test_a_filled_map_that_the_blocks_clear_wholly_is_fetched_as_one_file(shared_cluster, tmp_path):
    files, _, _ = maps.run(shared_cluster, tmp_path, "filled, all cleared", 2, (), maps.ClearsItsCell)
    assert len(files) == 1


@pytest.mark.xfail(reason="the openings of a library with threads are not diverted", raises=AssertionError, strict=True)
def test_a_librarys_thread_does_not_empty_what_that_library_writes_elsewhere(tmp_path):
    body = """
        def build(self): self.library = ctypes.CDLL("./libk.so")
        def cache(self, block): self.library.begin(bytes(self.own))
        def see(self, block): return self.library.add(bytes(self.own)) - block.iteration
    """
    source = """
        #include <fstream>
        #include <thread>
        extern "C" void begin(char *path) { std::thread([path] { std::ofstream emptied(path); }).join(); }
        extern "C" int add(char *path) { return std::ofstream(path, std::ios::app | std::ios::ate).put(1).tellp(); }
    """
    build(folder := elsewhere.probe(tmp_path, body), source, language="c++")
    assert str(outcome := moves.moved(folder)).startswith("lost: ") or outcome == elsewhere.always(1)


@pytest.mark.xfail(reason="the mark may be that of a live writer", raises=AssertionError, strict=True)
def test_a_job_resumes_with_an_hdf5_file_elsewhere_that_is_marked_as_open(tmp_path):
    def leave_open():
        with h5py.File(path := tmp_path / "out/0", "a", libver="latest") as file:
            file.flush()
            shutil.copy(path, tmp_path / "open")
        (tmp_path / "open").replace(path)

    body = """
        def cache(self, block):
            import h5py
            return h5py.File(self.own, "a", libver="latest")
        def see(self, block): pass
    """
    assert "h5clear" not in moves.moved(elsewhere.probe(tmp_path, body), between=leave_open)


@pytest.mark.xfail(reason="a rebuild's mark lies in the nanoseconds of a time", raises=AssertionError, strict=True)
def test_a_removed_file_stays_so_on_a_file_system_with_coarse_times(tmp_path, monkeypatch):
    monkeypatch.setattr(remade, "gone_names", set())
    (task := tmp_path / "task").touch()
    built = remade.BuiltElsewhere([str(task)])
    task.unlink()
    built.sweep()
    task.touch()
    remade.mark([str(task)])
    os.utime(task, ns=(0, task.stat().st_mtime_ns // 1000 * 1000))
    built.sweep()
    assert not task.exists()


@pytest.mark.xfail(reason="a worker cannot call a checkpoint off", raises=AssertionError, strict=True)
def test_blocks_need_not_wait_for_the_store_if_their_disk_has_no_room_for_a_copy(tmp_path, monkeypatch):
    monkeypatch.setattr(file_copies, "SPARE_DISK_BYTES", shutil.disk_usage(tmp_path).total)
    (field := tmp_path / "field").write_bytes(os.urandom(file_copies.MEMORY_BYTES + 1))
    source = file_copies.Source(str(field), StoredFile("field", 0, 0, 0, "", []), file_copies.version_of(field.stat()))
    assert not file_copies.FileCopier(tmp_path).copy([source]).needs_originals


@pytest.mark.xfail(reason="a build's zeros look like cells that it has not written", raises=AssertionError, strict=True)
def test_a_filled_map_that_the_builds_clear_wholly_keeps_its_zeros(shared_cluster, tmp_path):
    files, _, _ = maps.run(shared_cluster, tmp_path, "filled, all cleared", 2, (), ClearsInItsBuild)
    assert all(any(not np.load(path)[:, block].any() for path in files) for block in range(maps.BLOCKS))


@pytest.mark.xfail(reason="the order in which they were made is not seen", raises=AssertionError, strict=True)
def test_two_maps_that_a_program_makes_under_drawn_names_keep_their_contents(tmp_path):
    body = """
        def build(self):
            names = [os.urandom(8).hex() for _ in range(2)]
            os.system("truncate -s 8 " + " ".join(names))
            self.maps = [np.memmap(name, int, "r+") for name in names]
        def see(self, block):
            self.maps[0][0] += 1
            return self.maps[0].tolist()
    """
    moves.write_probe(tmp_path, body)
    assert str(outcome := moves.moved(tmp_path)).startswith("lost: ") or outcome == moves.plainly(tmp_path)
