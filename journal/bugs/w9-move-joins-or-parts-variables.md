# A move joined two variables, or parted two that were one

Status: fixed

**Found by** independent testers (models), in seven scripts. Each job completed with a wrong answer after a resize.

**Cause.** Two objects could get one path. Sharing was found only through an array's `base`, so views from kernels and C were copied. Members of
long lists were not known. Records, fields of structures, `vars(x)` and a generator's seeds were copied. pandas' pickles leave out its records of lazy copies.

**Fix.** Paths are unique, and format 2 is read by its old paths, with a loss if one was used twice. `job/ranks/memory.py` groups arrays by address,
with the native memory that travels. A part of an unchanged long collection is saved as its place in it. `job/ranks/frames.py` links pandas' records
again. A state that views static variables is copied while they are its block's. A buffer that each build aligns by its address is restored
where the new build has it, which a later tester found.

The same generator showed that `ebbtide.run` parted such views too, and shared the globals of functions from `exec`. Its copier now uses the same code.

**Cost.** A block with such overlaps is pickled twice. A long collection of lists or dicts is walked at each save.

**Test.** `test_a_graph_of_objects_keeps_its_values_and_all_that_they_share` and `test_a_habit_moves` in `tests/ranks/test_generated.py`.

**What failed.** Listing each member of a long collection is simpler, but makes an item for every row of a mesh.
