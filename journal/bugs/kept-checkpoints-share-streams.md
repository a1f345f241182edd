# Two lost objects can spoil both kept checkpoints

Status: open

**Found by** a reviewer (a model), in [the design of images](../storing-images.md#what-it-gives-up). We reproduced it by deleting a chunk of unchanged pages and its parity. Each checkpoint then raises `DamagedError`.

**Cause.** A page that has not changed is stored once, for both checkpoints. Parity rebuilds one object of a stripe, which is all that the manual promises. Before images, a second loss spoilt only one checkpoint.

**Not built.** Building each checkpoint on the last but one would keep them apart. But the sweep relies on an image needing only what its predecessor needs, unchanged memory would take twice the space, and the libraries would still be common.

A second parity object for each stripe of pages would pass the test, but leave the fault. Both checkpoints also need the libraries' packs, unchanged files, the code and earlier output, of which the small ones are
stored just twice. So all that is stored would need a third copy or a second parity: half as many bytes again for any stream of up to 8 MiB, as most saves after the first are.

We deleted each of the 91 pairs among the 14 objects of a small job's two checkpoints. Only the pair of the shared chunk and its parity spoiled both. That job had no libraries, files or output. No fix was built.

**Test.** `tests/known_issues/test_stores.py::test_two_lost_objects_spoil_only_one_of_the_two_kept_checkpoints`.
