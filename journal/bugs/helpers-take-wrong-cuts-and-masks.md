# `Grid`, `Graph` and `Sweep` take a wrong number of blocks, and `write` drops a mask

Status: fixed

**Found by** an independent tester (a model). With `-p blocks=2` beside a `Grid` of four blocks, a gather gave half zeros. A `Sweep` of too few blocks dealt cases twice.
`block.write` published `np.ma.sqrt([4, -9, 16])` as `[2, -9, 4]`. Each job completed.

**Causes.** No helper compared its own number of blocks with the job's. `numpy.asarray` keeps a masked array's hidden cells.

**Fix.** `job/cuts.py` has both checks, which fail the job by name. A job may still have further blocks that take no part in a helper.

**Cost.** Its effect on speed was not measured.

**Test.** The last two tests of `tests/job/test_helpers.py`.
