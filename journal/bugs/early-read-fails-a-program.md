# With no shared folder, a program fails if one rank rewrites a file that others have read long before

Status: open

**Found by** an independent tester (a model). All ranks read a shipped restart file, and rank 0 wrote it anew at the end. The job failed by name, and again at a resume.

**Cause.** A program has no iterations, and reads of an open file are not traced. So nothing shows when a rank has read it last.

**Left.** No fix has been built. The logical times of [writes](private-mode-does-not-order-by-messages.md) could order the two, if the tracer also stopped at each `close`.

**Test.** `tests/known_issues/test_files.py`.
