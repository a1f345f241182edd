# The audit blamed a program that had failed and was resumed

Status: fixed

**Found by** an independent tester (a model). `audit` called `same-bits` broken when both endings fell in the same round.

**Cause.** It compared the digest of a failed ending with that of the later one.

**Fix.** A program's failed ending is left out of that comparison. It cannot be put back: the ranks are ended wherever they are, and a resume may rightly end otherwise.

**The first fix** left out every ending that a controller had recorded as failed. A later reading found three faults in it, each shown with a forged history:

| case | the audit | now |
| --- | --- | --- |
| A Python job ends as failed, because it has left a wrong file behind. | It hid a difference in the job's states, which must be the same. | They are compared. |
| A program's failed ending is stored, but its coordinator or the leader dies before the history shows it as recorded. | It raised a false alarm. | The coordinator's own line says that the program failed. |
| A client reads the digest of a failed ending, and then resumes the program. | It raised a false alarm. | That digest is accepted until the program has ended again. |

**An alarm that is still unexplained.** One load by an independent tester (a model) failed `same-bits` before the first fix, and its history was deleted unread. Its programs failed on purpose
and were resumed, so the original fault would explain it. That is an inference, and the load was not run again. No fault campaign has failed that check.

**Cost.** One more field in each `offer` line of a history. Older histories are judged by the controller's record, as before.

**Tests.** Those with `failed_ending` in their names, in `tests/audit/test_forgeries.py`.
