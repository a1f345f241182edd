# A memory map that several workers filled was fetched in parts

Status: fixed

**Found by** a script of an independent tester (a model). After `--from` on two or three workers the result was right, but the fetched `m.bin` differed from
that of a run on one worker, and `m.seat-1.bin` lay beside it.

**Wrong guess.** That `--from` lost the data. A plain run on two workers does the same.

**Cause.** Each worker has its own copy. Copies were merged by their stamps when blocks arrived at a worker, but a fetch treated them as any
files of one name. Maps that a hook opened had no stamps, nor had large ones that a single block of a worker used.

**Fix.** The client merges by the same rule (`store/stamps.py`), and gives every version if they clash. A map that a hook opens is followed too, so
it no longer starts the job again at a move. Until a map is copied, only its first contents are stored, which are mostly zeros.

The rule had a flaw of its own: if only one worker had filled the map with -1, the zero bytes of another worker's numbers lost to that. It is now a clash.
A tester then showed its twin, which this fix had brought to maps of hooks: each worker fills the map, and its blocks set their cells back to zero
before the next stamp. So versions with no common ancestor clash too, if they wrote many bytes alike at a time when only one wrote others.

That missed a map whose cells were all cleared, which silently got its filling back. It cannot be told from one in which each block wrote that value to its own
cells. So versions of a map that hooks have opened clash if they add up to one repeated value: a move starts the job again, and a fetch gives each version,
as before maps of hooks were merged.

**Still open.** That last rule leaves out maps that builds open. If builds clear cells of a filled map, a fetch silently gives the filling. A rule was tried, by which
versions clashed if both began with filling in cells that were written later, and only one had some other byte. An independent tester (a model) showed that it split
maps with a common status column, which had been whole, so it was undone. With one block a worker, no rule on contents can tell the two kinds of job apart.

**Cost.** A map of up to 16 MiB that is open when `setup` ends has stamps, of twice its size, in each checkpoint and move.

**Test.** `tests/data/test_shared_maps.py`. What is left is in `tests/known_issues/test_files.py`.

**Since 0.5.0** every block is a process, and [its files are compared with those of `mpiexec`](../files-like-mpiexec.md). That ended what was left, and the tests are in `tests/data`.
