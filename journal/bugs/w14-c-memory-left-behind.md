# C memory stayed behind at a move

Status: partly fixed

**Found by** independent testers (models).

**How it showed.** After a resize a job completed with the build's contents in memory behind an offset pointer, past the 10,000th
allocation, or after `realloc`, and a `FILE` started again. An address that was no multiple of 16 travelled as a number. A static
pointer that the build had freed made a restore write over other objects. Pairs of 32-bit indices were taken for addresses. With
`--from`, statics were patched by position.

**Cause.** Only pointers to the start of an allocation were known, and whatever could not be followed was silently left.

**Fix.** glibc's heap is walked, so any pointer finds its allocation, with no cap. Memory is saved with the pointers that lead to
it. What has grown, comes from `mmap`, or is a pipe counts as lost, and the job starts again at a fixed size. A stream or descriptor from the build keeps its position.
Statics are matched
by name. See [the design](../following-c-memory.md).

**Cost.** For a job with its own library: two walks of the heap at each build, and about 15 µs an allocation.

**Tests.** `tests/ranks/test_compiled.py`.

**Still open.** A pointer that is disguised, or lies more than a word outside its allocation, is not followed.
A freed pointer can still mislead in a compiled module or a threaded library, whose
calls of `free` are not held back.
A table in writable, anonymous memory from `mmap` counts as lost even if it never changes. One that is read-only does not.
`tests/known_issues/test_compiled_code_and_processes.py` shows the disguised pointer and the table. The freed pointer has no test.

**What failed.** The first version crashed or lost its jobs in a quarter of the drawn layouts. The words that `malloc` adds to an
allocation held old pointers, and a false header led into a guard page.
