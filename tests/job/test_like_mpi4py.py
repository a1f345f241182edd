"""A call with mpi4py's name gives what real mpi4py gives, or fails. Where mpi4py refuses, indices are kept."""

import pickle
import re
import subprocess
import sys
from functools import partial
from itertools import permutations
from pathlib import Path

import numpy as np
import pytest

from ebbtide import JobError
from ebbtide.job import buffers
from tests.job import meanings
from tests.job.meanings import CALLS, DTYPES, LAYOUTS, MOVES, OPS, OTHERS, move, numbers
from tests.job.rig import each_block, job_of, run_on_workers, run_plainly


@pytest.fixture(scope="module")
def real(tmp_path_factory):
    path = tmp_path_factory.mktemp("mpi") / "outcomes"
    mpiexec = Path(sys.executable).with_name("mpiexec")
    subprocess.run([mpiexec, "-n", "2", sys.executable, "-P", meanings.__file__, path], check=True, timeout=120)
    return pickle.loads(path.read_bytes())


def attempt_all(block, cases):
    """What each case returns, or else the text of its refusal."""
    from mpi4py.MPI import COMM_WORLD

    def attempt(function, *args):
        try:
            outcome, refusal = function(*args), None
        except JobError as error:
            outcome, refusal = None, str(error)
        return next(filter(None, COMM_WORLD.allgather(refusal)), outcome)

    def paired_in_both(*arrays):
        """A block that alone refused its two arrays would leave the other in the collective call."""
        if isinstance(outcome := attempt(paired, *arrays), str):
            raise JobError(outcome)
        if len(names := {*COMM_WORLD.allgather(outcome[-1])}) > 1:  # the call would end the job as a mismatch
            raise JobError(str(names))
        return outcome

    paired, buffers.paired = buffers.paired, paired_in_both
    return [attempt(case, block, {op: op for op in OPS}) for case in cases]


@pytest.fixture(params=[run_plainly, run_on_workers], ids=["one host", "two hosts"])
def in_block_1(request):
    def run(cases):
        job = job_of(2, lambda block, state: not block.emit(attempt_all(block, cases)))
        return request.param(job).outputs[1].value

    return run


def must_work(call, layouts, dtypes, shape):
    """Only an array in Fortran order, or a reduction of what is not a number, gives cause to refuse."""
    if call == "Allreduce" and np.dtype(dtypes[0]).kind not in "biufc":
        return False
    if "F" not in layouts or set(layouts) == {"F"}:
        return True
    return not {"C", "flat"} & {*layouts} and (layouts[:2] == layouts[2:] or call not in ("Allreduce", "Alltoall"))


@pytest.mark.parametrize("call", CALLS)
def test_arrays_of_every_layout_and_type_arrive_as_under_mpi4py(call, real, in_block_1):
    compared, cases = 0, [(case, theirs) for case, theirs in zip(MOVES, real[0], strict=True) if case[0] == call]
    for (case, theirs), ours in zip(cases, in_block_1([partial(move, *case) for case, _ in cases]), strict=True):
        _, layouts, (dtype, _), shape = case
        if isinstance(ours, str):
            assert not must_work(*case) and ("Fortran order" in ours or "numeric" in ours), case
            continue
        if not isinstance(theirs, str):
            assert np.array_equal(ours, theirs), case
            compared += 1
        # Fortran-ordered arrays are cut and flattened as they lie in memory. All others keep their indices.
        if not ("F" in layouts and ("flat" in layouts or (call == "Alltoall" and set(layouts) == {"F"}))):
            shown = CALLS[call][1](numbers(0, shape, dtype), numbers(1, shape, dtype))
            assert np.array_equal(ours.reshape(shape), shown), case
    assert compared > 40


def test_reductions_groups_and_values_give_what_mpi4py_gives(real, in_block_1):
    accepted = [(case, theirs) for case, theirs in zip(OTHERS, real[1], strict=True) if not isinstance(theirs, str)]
    assert len(accepted) > len(OTHERS) * 0.7
    for (case, theirs), ours in zip(accepted, in_block_1([case for case, _ in accepted]), strict=True):
        np.testing.assert_array_equal(ours, theirs, str(case), strict=True)


def test_unlike_types_are_refused(in_block_1):
    pairs = [(a, b) for a, b in permutations(map(np.dtype, DTYPES), 2) if a != b and a.itemsize == b.itemsize]
    cases = [partial(move, call, ("C",) * 4, pair, (4, 6)) for call in CALLS if call != "Bcast" for pair in pairs]
    for case, refusal in zip(cases, in_block_1(cases), strict=True):
        assert re.search("same dtype|one size and type", refusal), case
    # The blocks of a `Bcast` compare the names of their types, and a difference ends the job.
    assert all(buffers.type_name(one) != buffers.type_name(other) for one, other in pairs)
    with pytest.raises(JobError, match="mismatched"):
        in_block_1([partial(move, "Bcast", ("C",) * 4, pairs[-1], (4, 6))])


@pytest.mark.parametrize("layout", LAYOUTS)
def test_an_array_may_be_its_own_target(layout):
    def swap(block):
        array = LAYOUTS[layout](numbers(block.rank))
        block.Sendrecv(array, 1 - block.rank, recvbuf=array, source=1 - block.rank)
        swapped = array.copy()
        block.Allreduce(array, array)
        return swapped.ravel().tolist(), array.ravel().tolist()

    assert each_block(2, swap)[0] == (numbers(1).ravel().tolist(), (numbers(0) + numbers(1)).ravel().tolist())


def resized(block, array):
    block.Sendrecv(np.ones(1), 1 - block.rank, recvbuf=array[:1], source=1 - block.rank)
    array.resize(5000, refcheck=False)


@pytest.mark.parametrize(
    ("change", "dtype", "refusal"),
    [
        (resized, "f8", None),
        (lambda _, array: setattr(array, "shape", (2, 3)), "f8", None),
        (lambda _, array: setattr(array, "dtype", "i8"), "i8", None),
        (lambda _, array: setattr(array, "dtype", "i8"), "f8", "same dtype"),
        (lambda _, array: setattr(array, "dtype", ">f8"), "<f8", "same dtype"),
        (lambda _, array: array.setflags(write=False), "f8", "read-only"),
    ],
)
def test_a_receive_buffer_may_change_in_place_between_receives(change, dtype, refusal):
    def receive(block):
        array, other = np.zeros(6), 1 - block.rank
        for _ in range(3):
            block.Sendrecv(np.ones(6), other, recvbuf=array, source=other)
        change(block, array)
        block.Sendrecv(np.arange(6, dtype=dtype), other, recvbuf=array, source=other)
        return array.ravel()[:6].tolist()

    if refusal:
        with pytest.raises(JobError, match=refusal):
            each_block(2, receive)
    else:
        assert each_block(2, receive) == [list(range(6))] * 2
