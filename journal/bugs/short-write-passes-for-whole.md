# A write that a full disk cut short passed for whole

Status: fixed

**Found by** an independent tester (a model). The shared disk was nearly full for a second. One unchecked `write` of 20 MiB left 5 MiB, and the job completed.

**Cause.** A full disk was known only by ENOSPC and EDQUOT, but a call that has written anything returns a count. An append under a lease returned its short count unheard too.

**Fix.** The tracer compares each count with what was asked for. A short one counts as a full disk if room was tight or a probe finds none, unless the process's own limit on a file's size explains it.
The library sends the rest of a short leased append through the tracer. A rank that 0.6.0 suspended keeps its old library, so its last such append can still be short unheard, unless a later write or a save meets the full disk.

**Cost.** One comparison for each write that stops, and a second reading of the vector for `writev`.

**Test.** `test_a_write_that_a_full_disk_cuts_short_is_named_too` in `tests/launcher/test_appends.py`.
