# Values were cast to another block's dtype

Status: fixed

**Found by** an independent tester (a model), and from a public report. `Grid.gather` turned 0.25 into 0 when the root's array
held integers. One empty part rounded a written array of int64. One float32 turned a sum of float64 values into `inf`.

**Cause.** Each place assigned or promoted with NumPy's rules, which round without a word. A `numpy.float64` travels as Python's
float, which NumPy takes as having no precision of its own.

**Fix.** `job/casting.py` promotes, and checks that every value stays equal to itself. Gathers, exchanges, written arrays,
reductions and `--save` all use it. A written array that no one dtype holds can still be read part by part. In a reduction a
Python float now counts as float64 too: keeping the two apart would have needed a flag for each subtree on the wire.

**Test.** `tests/job/test_unlike_dtypes.py`.
