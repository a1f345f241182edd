# Layouts and dtypes in the capitalised calls

## The problem

0.3.0 took a contiguous array in memory order, as MPI does, and any other array in C order. Each end decided alone, so a
slice of a Fortran-ordered array, received into its `np.empty_like`, arrived scrambled. A message's key held only NumPy's
type number, which is the same for `<f8` and `>f8`, for seconds and milliseconds, and for all records.

`tests/job/test_like_mpi4py.py` makes each call under real mpi4py and in a job, over six layouts and 26 dtypes. 21 of its 33
tests fail on 0.3.0.

## Which answer is right

Two rules should hold: the value is mpi4py's, and `[i, j]` arrives at `[i, j]`. Where mpi4py refuses a buffer, only the second
applies. For Fortran order into C order they disagree, since mpi4py copies memory.

| option | verdict |
| --- | --- |
| Always send in C order. | The least code, but a ported program would silently get another answer than under MPI. |
| Copy memory, as mpi4py and 0.3.0 do. | It keeps a scramble that is nearly always a slip, such as a root that loaded a Fortran-ordered file. |
| Fail, and name `.T` for those who mean it. | Chosen. It is the only outcome that breaks neither rule. |

## How the receiver learns the layout

The key's 64 bits are all in use, and no few bits could name a record's fields. A header on every message would cost the
common case a copy or an encoding. So only an unusual array is preceded by a small message with its layout, which joins the
same queue. Its bytes still travel as before.

The price is that a receiver cannot tell a flat array from one of several axes in C order, since neither has a layout. Both
are refused by a Fortran-ordered target, though mpi4py's value for the flat one is harmless. Likewise `Allreduce` and
`Alltoall` put the order into the call that all blocks must agree on, so a block with two Fortran-ordered arrays fails
beside one with two strided arrays. Delivering there would need a round before the data moves.

Microseconds of CPU for one call of one block, with two blocks in one process and 18 x 18 floats. Each is the best of 21
runs, on a busy host where repeats differed by up to 40%:

| call | 0.3.0 | now |
| --- | --- | --- |
| `Sendrecv`, contiguous | 5.3 | 5.8 |
| `Sendrecv`, a column | 7.1 | 8.3 |
| `Sendrecv`, a strided face | 7.8 | 11.0 |
| `Allreduce` of one float | 5.5 | 5.9 |
| `Bcast` | 8.3 | 9.2 |
| `Alltoall` | 12.2 | 14.2 |

Of these, only the strided face pays for an extra message. The others pay for the checks.

## Left different from mpi4py

`allreduce` of tuples, lists and booleans, and the rule that a NaN wins a minimum or maximum. docs/porting.md lists them.
