# `ebbtide.run` repeated the caller's cached calls in every block

Status: fixed

**Found by** an independent tester (a model), in a fix that was never released. A cached `log(name)` that the main block had called was called again in each block, and emptied the main block's log.
Blocks also got the caller's scratch name, from a dict that its class leaves out of its pickle on purpose.

**Cause.** To see [whether a cached value had been changed](run-drops-globals-seeds-and-maps.md), each rank computed it again. To accept [an emptied memo](run-refuses-an-emptied-memo.md), it filled such dicts again.

**Fix.** Both changes are undone, and those two bugs stay open.

**Cost.** Its effect on speed was not measured.

**Test.** None is left: `ebbtide.run` [no longer looks at caches](../run-takes-a-class.md).
