# A jumped generator gave another digest in every run

Status: fixed

**Found by** an independent tester (a model). `PCG64(seed).jumped(rank)` in a state gave equal draws but a new digest each time.
Keyed and spawned generators were refused.

**Cause.** `jumped()` builds an unseeded generator and sets its state, and the unused seed sequence was encoded. A keyed generator
has no seed sequence, and spawned ones share one list.

**Fix.** The process remembers the entropy that NumPy has drawn from the system. A seed sequence made of it, which did not seed
the stream, is encoded as "unseeded". Leaving all seed sequences out of the digest, as the find proposed, would have changed the
digests of stored jobs. Values that use the new forms carry format 2; all others keep their bytes.

**Test.** `tests/job/test_generators_and_dtypes.py`, which also covers record types, titles, metadata and `resize` after a move.
