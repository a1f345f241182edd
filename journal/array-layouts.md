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

## As built for 0.6.0: the calls

Calls in lower case take [any value](../docs/jobs.md#values-and-variables). Calls with a capital take bare NumPy arrays, with no datatype or count,
and fill the caller's array. Use those for large data.

| kind | values | arrays |
| --- | --- | --- |
| send | `send(obj, dest, tag=0)` | `Send(buf, dest, tag=0)` |
| receive | `recv(source=, tag=0)` | `Recv(buf, source, tag=0)` |
| both | `sendrecv(obj, dest, sendtag=0, source=, recvtag=0)` | `Sendrecv(sendbuf, dest, sendtag=0, recvbuf=, source=, recvtag=0)` |
| non-blocking | | `Isend`, `Irecv`, `request.Wait()`, `ebbtide.Request.Waitall(requests)` |
| reduce | `allreduce(value, op="sum")` | `Allreduce(sendbuf, recvbuf, op="sum")` |
| broadcast | `bcast(obj, root=0)` | `Bcast(buf, root=0)` |
| gather, scatter | `gather(value, root=0)`, `allgather(value)`, `scatter(items, root=0)` | |
| all to all | `alltoall(items)` | `Alltoall(sendbuf, recvbuf)` |
| other | `Split(color, key=0)`, `Barrier()` | |

These rules differ from MPI's:

- **A send never waits for its receive to be called,** so no order of sends can deadlock.
- **A message is received in the step that sent it,** and every `Irecv` is waited for in that step.
- **A receive names its source and its tag,** which is under 2²⁶. There is no `ANY_SOURCE`, `ANY_TAG`, `Test`, `Waitany` or
  probing, because the answer would depend on timing. Nor are there one-sided calls.
- **Both ends use the same dtype,** down to byte order and fields.
- **A communicator from `Split` lasts for one step,** which may make 2,000. The color `None` or `MPI.UNDEFINED` gives `None`.
- **An array need not be contiguous.** Pass one array as both `sendbuf` and `recvbuf` in place of `IN_PLACE`.
- **`allreduce` combines tuples, lists and dicts item by item.** A sum of booleans counts them, and a NaN wins `"min"` and `"max"`.
  A Python float counts as a float64 beside a float32, and integers that another block's dtype would round fail the job.
- **A sum's rounding depends only on the number of blocks.** It may differ from MPI's in its last digits.

An array in Fortran order pairs with:

| at the other end | outcome |
| --- | --- |
| Fortran order, or a flat receiving array | Memory is copied, as in MPI. `Alltoall` then cuts along the last axis. In a collective, every block must use such arrays. |
| a non-contiguous array of the same shape | `[i, j]` arrives at `[i, j]`. |
| anything else | The job fails, where MPI would scramble the elements. Pass the array's `.T` to copy memory. |

The array of an `Irecv` changes only in its `Wait`, and `Isend` sends its array as it is at the call.
Two receives at once into the same cells fail the job. Where they overlap in part, the later `Wait` wins.
