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
repeated for each block. Calls of `mmap` are noted, so that memory travels too. `tests/ranks/test_hidden_c_memory.py` tests these.

At first those calls came to Python. So they could not be watched in a thread, which may wait for the GIL for ever, nor in a module that frees
memory while it raises an exception, nor before a library had loaded. Now [machine code records them](../following-c-memory.md). What a library hides
as it loads stays in place, and is swapped like a static variable. `tests/ranks/test_allocator_calls.py` tests these. That work found four more:

- A stray pointer could find a node of a list first. The next build lacked that pointer, so all nodes behind it silently stayed as built. Allocations
  are now matched from every holder, plain pointers first, and by the order of allocation once any pointer is hidden. Drawn layouts showed it.
- A build that freed two large temporaries in a loop kept gigabytes, since each shrunken allocation left a gap just too small for the next.
- The search for finalizers left a cycle that held a half-made greenlet, and the next collection crashed. Repeated runs of the tests showed it.
- A `constant` that returned a view of a static array got another block's contents under `ebbtide.run`.

**Still open.** A hidden or freed pointer still misleads if [its call was not watched](../../docs/jobs.md#compiled-code).
`tests/known_issues/test_compiled_code_and_processes.py` shows one of each.

- With bounded memory, a freed address must be used again at some time. To stop there would refuse every build that frees much.
- The import that precedes `ebbtide.run` may precede that of Ebbtide too.
- An offset pointer from a library's load may equal the start of an allocation that was not listed, and is then moved to each block's copy of that.
  The suite found it, in one run of several, with the drawn layout of seed 5. To leave such pointers alone would share what `new`, `strdup` and other
  libraries make. The case now has an expected failure that always shows it, and seed 5, unchanged, is one that may pass.
- Work space that compiled code first allocates in a step counts as lost, as state would. For a pybind11 object 0.4.0 did not look, and so moved it.
- The old address of what `realloc` has moved is not kept from reuse. To copy at each call would make a growing array cost the square of its size.

**What failed.** Keeping the list of allocations once frees went unwatched made correct jobs count as lost, as an independent tester (a model) found.
The first version crashed or lost its jobs in a quarter of the drawn layouts. The words that `malloc` adds to an
allocation held old pointers, and a false header led into a guard page.
