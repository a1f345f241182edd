# What it takes for a job to give the same bits anywhere

## The problem

A fixed reduction order is the obvious part of the sixth promise. The rest is everything that differs between a value
that stayed in one process and one that was encoded, sent and decoded. We listed the suspects and tried each on random
normal data, 100 trials apiece (NumPy 2.4.6 with its OpenBLAS, a 32-core AMD EPYC virtual machine):

| two ways to compute the same thing | trials with different bits |
| --- | --- |
| 960 numbers summed by worker and then across workers, 8 workers against 120 | 91 |
| `a @ a` for 100,000 numbers, BLAS's default threads against one | 83 |
| the sum of `u[1:-1, 1:-1]` (200 by 200) against the sum of its copy | 80 |
| the sum of a Fortran-ordered array against its C-ordered copy | 77 |
| dot, sum and exp of 5,000 numbers at each of eight 8-byte offsets | 0 |

## What we chose

- **One tree over block numbers.** A worker combines the subtrees that it holds whole. Sending every block's value would
  also be exact, but the collector then does all the work: for 960 blocks on 120 workers it took 180 us a reduction when
  each worker held an aligned run of 8, and 505 us when nothing could be combined early. Exact accumulators would serve
  sums only, and were not built.
- **One path for local and remote.** A message between two blocks on one worker is encoded and decoded like any other. That
  costs 2 us for an edge, and removes the class of bug altogether. Constants and first states pass through the codec too.
- **State is checked, not normalised.** Passing every state through the codec at every boundary would also be consistent,
  but copies up to 256 MiB a worker each iteration, and turns an alias that the author meant into a silent wrong answer.
  So a strided view, overlapping arrays or a list held twice is refused when a state is encoded, with both paths named.
- **Our own codec, on msgpack.** Pickle runs code on decoding, and copies a view without a word. Plain msgpack turns
  tuples into lists and has no arrays. Ours is also quicker for the usual message, an array of 64 floats, there and back:
  pickle protocol 5 took 9.5 us, our general path 4.9 us, and the path with a cached head for a lone array 1.9 us.
- **Padding is zeroed.** Aligned records and x87 long doubles hold leftovers of the heap, so equal states would have
  unequal digests.

## Wrong guesses

- We took BLAS threads for a matter of speed, which only workers need care about. The first `ebbtide.run` left them alone,
  so the reference itself would have been the odd one out for any block over some thousands of numbers. Tests at tiny sizes
  could never have shown it. It now holds BLAS to one thread with threadpoolctl.
- We expected alignment to change rounding, and with these kernels it did not. Decoded arrays are still aligned to 16
  bytes, as NumPy's own are, for the sake of users' compiled code. Other BLAS builds are untested.
- We assumed that NumPy scalars are immutable. A record taken from a structured array is a view of it, and the first
  alias check missed that.

## Not covered

Code that iterates over a set of strings. Different processors and libraries have [an entry of their own](unlike-machines.md).
