# Two lost objects can spoil both kept checkpoints

Status: closed; what is left is no bug

**Found by** a reviewer (a model), in [the design of images](../storing-images.md#what-it-gives-up). We reproduced it by deleting a chunk of unchanged pages and its parity. Each checkpoint then raises `DamagedError`.

**Cause.** A page that has not changed is stored once, for both checkpoints. Parity rebuilds one object of a stripe, which is all that the manual promises. Before images, a second loss spoilt only one checkpoint.

**Not built.** Building each checkpoint on the last but one would keep them apart. But the sweep relies on an image needing only what its predecessor needs, unchanged memory would take twice the space, and the libraries would still be common.

A second parity object for each stripe of pages would pass the test, but leave the fault. Both checkpoints also need the libraries' packs, unchanged files, the code and earlier output, of which the small ones are
stored just twice. So all that is stored would need a third copy or a second parity: half as many bytes again for any stream of up to 8 MiB, as most saves after the first are.

We deleted each of the 91 pairs among the 14 objects of a small job's two checkpoints. Only the pair of the shared chunk and its parity spoiled both. That job had no libraries, files or output. No fix was built.

**Why it was once closed.** [The manual](../../docs/operating.md#when-a-part-fails) promises to survive the loss of any one object, and this takes two. The loss is named, never read as other bytes, and the job then begins again from its setup.
We deleted every single object and every pair of two checkpoints. Each single loss left both whole, and each pair left either the right bytes or `DamagedError`.

**Test.** `tests/store/test_images.py::test_one_lost_object_spoils_no_kept_checkpoint_and_two_never_give_wrong_bytes`.

**Opened again, and closed.** An independent tester (a model) noted that all saved work is then lost, and we reproduced it. Two engineers (models) then each checked it against the promise, which is of any one lost object.
This takes two, the manual says what follows, and the test above covers every single loss and every pair.
