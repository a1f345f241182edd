"""Known issues of jobs that are large, wide or long."""

import subprocess
import sys
from unittest import mock

import pytest

from ebbtide.launcher.moving import Departures
from ebbtide.store.streamed_input import read_from, store_piece
from tests.copies.test_large_ranks import offer_a_rank_of_17_gib
from tests.docs.pages import ROOT
from tests.fabric.harness import JobFailed, run_ranks
from tests.known_issues.shown import Shown, expect
from tests.launcher.rig import build
from tests.sim.tasks import MemoryBlobs

ACCUMULATES = """#include <mpi.h>
#include <stdlib.h>
int main() {
    int rank, count = 2100 << 17;
    long *cells = calloc(count, 8);
    MPI_Win window;
    MPI_Init(0, 0), MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Win_create(cells, 8L * count, 8, MPI_INFO_NULL, MPI_COMM_WORLD, &window), MPI_Win_fence(0, window);
    if (!rank) MPI_Accumulate(cells, count, MPI_LONG, 1, 0, count, MPI_LONG, MPI_SUM, window);
    MPI_Win_fence(0, window), MPI_Win_free(&window), MPI_Finalize();
}
"""


def known(reason):
    return pytest.mark.xfail(strict=True, raises=Shown, reason=reason)


@known("the names of all its pages go in a header, which may have 64 MiB")
def test_a_rank_of_17_gib_is_offered_to_a_keeper():
    expect(offer_a_rank_of_17_gib().write.called, "it gets no fast copy")


@known("each read lists all the pieces")
def test_piped_input_is_read_without_listing_it_for_each_piece():
    blobs, listed = MemoryBlobs(), []
    for offset in range(100):
        store_piece(blobs, "job", offset, b"x")
    keys = blobs.keys
    blobs.keys = lambda prefix: listed.extend(found := list(keys(prefix))) or found
    assert [read_from(blobs, "job", offset) for offset in range(100)] == [b"x"] * 100
    expect(len(listed) < 1000, f"{len(listed)} keys were listed")


@known("nothing counts the descriptors that a worker takes for each rank")
def test_ranks_that_are_too_many_for_one_workers_descriptors_run_or_are_refused_by_name(tmp_path):
    code = f"from tests.launcher.rig import *; run(program_spec(['true'], 120, workers=1), Path({str(tmp_path)!r}))"
    command = ["sh", "-c", 'ulimit -n 1024; exec "$@"', "sh", sys.executable, "-c", code]
    done = subprocess.run(command, cwd=ROOT, capture_output=True, text=True)
    assert not done.returncode or "JobError" in done.stderr, done.stderr
    expect(not done.returncode or "open files" in done.stderr, "the worker has died")


@known("Open MPI's pt2pt gets it in one piece")
def test_an_accumulation_of_over_2_gib_works_under_open_mpi(tmp_path):
    (source := tmp_path / "add.c").write_text(ACCUMULATES)
    build(source, tmp_path / "add", "mpicc.openmpi")
    try:
        run_ranks([tmp_path / "add"], 2)
    except JobFailed as failure:
        raise Shown(failure) from None


@known("a move has a buffer of its own, beside that for checkpoints")
async def test_a_move_reuses_or_frees_the_ranks_buffer_for_checkpoints():
    resident = mock.Mock(copy=mock.AsyncMock(side_effect=InterruptedError))
    with pytest.raises(InterruptedError):
        await Departures.pack(mock.Mock(_plans={}), resident, b"")
    expect(resident.copy.call_args.args[0] is resident.buffer or resident.buffer.mock_calls, "it is held twice")
