# C memory stayed behind at a move

Status: partly fixed

**Found by** independent testers (models).

**How it showed.** After a resize a job completed with the build's contents in memory behind an offset pointer, past the 10,000th
allocation, or after `realloc`, and a `FILE` started again. An address that was no multiple of 16 travelled as a number. A static
pointer that the build had freed made a restore write over other objects. Pairs of 32-bit indices were taken for addresses. With
`--from`, statics were patched by position.

**Cause.** Only pointers to the start of an allocation were known, and whatever could not be followed was silently left.

**Fix.** glibc's heap is walked, so any pointer finds its allocation, with no cap. Memory is saved with the pointers that lead to
it. What has grown or is a pipe counts as lost, and the job starts again at a fixed size. A stream or descriptor from the build keeps its position.
Statics are matched
by name. See [the design](../following-c-memory.md).

**Cost.** For a job with its own library: two walks of the heap at each build, and about 15 µs an allocation.

**Tests.** `tests/ranks/test_compiled.py`.

**Later fixes.** A build's calls of `malloc` are listed. An allocation to which no plain pointer leads, because that is disguised or lies
outside it, travels under its size and its place in the list, and is lost if the next build's list differs. Under `ebbtide.run` such a constructor is
repeated for each block. Calls of `mmap` are noted, so that memory travels too. Calls of `free` are now also held back in Cython's modules, and in
threaded libraries while none of their threads run. Each watched call costs a call into Python. `tests/ranks/test_hidden_c_memory.py` tests these.

**Still open.** A hidden or freed pointer still misleads if [its call was not watched](../../docs/jobs.md#compiled-code).
`tests/known_issues/test_compiled_code_and_processes.py` shows one of each.

- A library's table of imports can be changed only once it has loaded.
- Watching `free` in every module was tried. A module that frees memory after it has set an exception then loses that exception, since a ctypes
  callback cannot return with one set, and a correct job fails with `SystemError`.
- A thread that calls into Python waits for ever if the library's caller has kept the GIL.

The last two would need a few instructions of machine code in place of the callback, for each kind of processor.

**What failed.** The first version crashed or lost its jobs in a quarter of the drawn layouts. The words that `malloc` adds to an
allocation held old pointers, and a false header led into a guard page.
