# `ebbtide.once` gives stale values, and fills memory

Status: fixed

**Found by** an independent tester (a model). A call was skipped although a module that its function imports had changed, or a part of a large value had. For two equal arrays,
`once(interior, v)` gave a view of `u`. With an adaptive time step, a block grew by 803 MiB.

**Causes.** A fingerprint looked names up only in the function's globals, and that of a value stopped at 100,000 objects. Arguments were known only by their contents. No call was ever forgotten.

**Fix.** A fingerprint follows imports and look-ups of the user's modules, and covers a whole value. A value that holds or views one of the call's inputs is given again only for that very object.
Values that the last step has not used are let go beyond 16 MiB, but for each function's newest, and those that hold a file to write.

**Cost.** A value of over 100,000 objects is now compared whole at each call.

**Test.** The last four tests of `tests/rank/test_once.py`.
