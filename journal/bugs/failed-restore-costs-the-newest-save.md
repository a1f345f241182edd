# A restore that failed for a cause in the host cost the newest save

Status: fixed

**Found by** an independent tester (a model). A job was resumed while Ebbtide was installed at another path, and failed by name. With the install mended, it went on from iteration 89 and not 154.
Its outside file was then stale, so it could never complete. An input that was away for 20 s also cost the newest save.

**Cause.** Three failed tries within seconds turned the job to its older checkpoint for good, whatever had failed.

**Fix.** The third try comes after a minute. If the older checkpoint fails too, the job turns back to the newer before it fails. A job that has changed outside files could not,
so it fails without trying the older one. Its log says that it goes back if a resume fails likewise.

**Cost.** A job that only its older checkpoint can serve waits a minute longer, and needs a resume if it has outside files.

**Test.** `tests/control/test_failed_restores.py`.
