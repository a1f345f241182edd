"""MPI's calls do what the standard says, under each MPI, while their ranks change places."""

import array
import subprocess
import sys

import pytest

from ebbtide.fabric.library import SOURCES
from tests.fabric.harness import run_ranks

OPEN_MPI_4 = "mpicc.openmpi"


@pytest.fixture(params=["mpicc.mpich", OPEN_MPI_4, "open-mpi-5"])
def compiler(request):
    return f"{request.getfixturevalue('open_mpi_5')}/bin/mpicc" if request.param == "open-mpi-5" else request.param


def test_every_way_to_move_data_moves_the_cells_of_every_datatype(build, compiler):
    arguments, cases = (["two-sided"], 864) if "open-mpi-5" in compiler else ([], 1440)
    for output in run_ranks([build("transfers.c", compiler=compiler), *arguments], 3, machines=2, shuffle_s=0.05):
        assert "wrong" not in output and f"{cases} cases" in output


def test_a_file_gets_nothing_beside_it_unless_its_shared_pointer_is_in_use(build, compiler, tmp_path):
    (folder := tmp_path / "inputs").mkdir()
    (cells := folder / "cells").write_bytes(array.array("i", range(1000)))
    assert run_ranks([build("pointers.c", compiler=compiler), cells], 3, machines=2) == ["done\n"] * 3
    assert list(folder.iterdir()) == [cells]


def test_a_shared_pointer_follows_its_file_when_the_folder_is_renamed(build, tmp_path):
    (tmp_path / "out").mkdir()
    run_ranks(["env", f"FOLDER={tmp_path}", build("rare_calls.c", compiler=OPEN_MPI_4), "rotate"], 2)
    assert {file.name: file.read_text() for file in tmp_path.glob("o*/*")} == {"records": "headheadnote"}


def test_long_records_arrive_whole_through_the_standard_abi(build):
    assert run_ranks([build("rare_calls.c", "-mpi-abi"), "long_records"], 2) == ["done\n"] * 2


@pytest.mark.parametrize("name", ["cancel", "fork_in_handler", "sessions", "sum_in_a_callback", "to_itself"])
def test_a_rare_call_works_under_mpich(build, name):
    assert run_ranks([build("rare_calls.c"), name], 2, machines=2) == ["done\n"] * 2


@pytest.mark.parametrize("wrapper", ["mpicc.mpich", OPEN_MPI_4])
def test_ranks_contend_for_one_cell_of_a_window(build, wrapper):
    assert run_ranks([build("rare_calls.c", compiler=wrapper), "contend"], 4, machines=2) == ["done\n"] * 4


@pytest.mark.parametrize("wrapper", ["mpicc.mpich", OPEN_MPI_4])
@pytest.mark.parametrize(
    "name",
    [
        *("send_first", "start_all", "meet_in_finalize", "get_accumulate", "fetch_in_order"),
        *("scattered", "padded_pairs", "own_pairs", "shuffled_rows", "long_records", "long_complex"),
    ],
)
def test_a_rare_call_works_under_both(build, wrapper, name):
    assert run_ranks([build("rare_calls.c", compiler=wrapper), name], 2, machines=2) == ["done\n"] * 2


@pytest.mark.parametrize(
    ("source", "wrapper"),
    [("unweighted.f90", "mpif90.mpich"), ("own_sum.cpp", "mpicxx.mpich"), ("own_handlers.cpp", "mpicxx.mpich")],
)
def test_the_bindings_of_an_older_mpich_work(build, source, wrapper):
    assert [text.split() for text in run_ranks([build(source, compiler=wrapper)], 2)] == [["2"]] * 2


def test_a_loop_of_split_collective_writes_is_not_taken_for_one_long_wait(build):
    assert run_ranks([build("rare_calls.c", compiler=OPEN_MPI_4), "split_writes"], 2) == ["done\n"] * 2


def test_a_program_of_an_older_mpich_can_make_every_reduction_that_its_own_allows(build):
    program = build("reductions.c", compiler="mpicc.mpich")
    expected = subprocess.check_output(["mpiexec.mpich", "-n", "2", program], text=True)
    assert expected and set(run_ranks([program], 2)[0].splitlines()) >= set(expected.splitlines())


@pytest.mark.parametrize("machines", [1, 2])
def test_a_signal_handler_ends_open_mpi_while_its_rank_waits(build, machines):
    program = build("rare_calls.c", compiler=OPEN_MPI_4)
    assert run_ranks([program, "finalize_in_a_nap"], 2, machines=machines) == [""] * 2


def test_a_rank_serves_reads_only_from_within_an_open_region(build):
    reader = build("reader.c", "-D_GNU_SOURCE", f"-I{SOURCES}", SOURCES / "reads.c", compiler="cc")
    served = [(0, 100, 0), (99, 1, 0)]
    for case in *served, (0, 101, 0), (100, 1, 0), (-1, 2, 0), (1, -1, 0), (0, 1, 1):
        answer = subprocess.check_output([reader, *map(str, case)], text=True)
        assert answer == ("sent\n" if case in served else "refused\n"), case


@pytest.mark.parametrize("steps", ["load", "load; mpi", "mpi; load"])
def test_a_serial_library_reaches_its_own_stubs_of_mpi(tmp_path, steps):
    stubs = "int MPI_Barrier(int c) { return c; } int MPI_Wait(int r) { return r; }"
    (tmp_path / "stubs.c").write_text(stubs + "int solve(void) { return MPI_Barrier(10) + MPI_Wait(3); }")
    subprocess.run(["cc", "-shared", "-fPIC", "stubs.c", "-o", "stubs.so"], cwd=tmp_path, check=True)
    load = f"import ctypes; serial = ctypes.CDLL('{tmp_path}/stubs.so')"
    lines = [
        {"load": load, "mpi": "from mpi4py import MPI; MPI.COMM_WORLD.Barrier()"}[one] for one in steps.split("; ")
    ]
    assert run_ranks([sys.executable, "-c", "; ".join([*lines, "print(serial.solve())"])], 2) == ["13\n"] * 2


@pytest.mark.parametrize("mpi", ["mpicc.mpich", OPEN_MPI_4, "standard ABI"])
def test_a_rank_that_polls_its_own_window_sees_what_another_adds(build, mpi):
    source = "polled_window.c"
    program = build(source, "-mpi-abi") if mpi == "standard ABI" else build(source, compiler=mpi)
    loops = [
        "sync",
        "flush",
        "flush_all",
        "flush_local_all",
        "lock",
        "get",
        "fetch",
        "swap",
        "rget",
        "rget+test",
        "rfetch",
        "rfetch+test",
    ]
    assert run_ranks([program, *loops], 2) == [f"{2 * len(loops)}\n"] * 2
