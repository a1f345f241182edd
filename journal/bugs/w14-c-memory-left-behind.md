# C memory stayed behind at a move

Status: fixed

What was still open below ended when each block became a process. Its jobs are in [the corpus](../corpus.md).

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

**Past the limits.** An independent tester (a model) showed that plain C++ went wrong too. `tests/ranks/test_allocator_calls.py` tests these.

| how it showed | cause | fix |
| --- | --- | --- |
| An offset pointer stayed behind, if the build later freed 50,000 temporaries or 256 MiB. | The whole list was dropped, since nothing said which of it had been freed. | Every allocation and free is entered in a table by address (`own_memory.py`). A record replaces the last one of its address, so temporaries no longer use up the list. |
| A mesh of 10,000 C++ cells was silently wrong in two runs of five. Maps of strings, nested vectors and pybind11 objects started again for no reason. | Padding and spare capacity held old pointers, which matched the wrong allocations. A small one that was left unmatched was passed over. | In a build, `malloc` and `new` clear their memory, also within libstdc++. Changed memory of the job's own that is unmatched, or matched in two ways, counts as lost. |
| That fix made a mesh start again if its nodes were also in a `std::set` of pointers, as a second tester found. Before it, such a set could be silently broken. | Each build links such a set differently, and a restore wrote one build's null pointers into another's nodes. | Pointers that agree with the order of allocation are matched first, and an unchanged node is left alone. |
| Objects that only a vector sorted by address led to got each other's changes, as a third tester found. | They were matched by their places in it. | A match that reverses the order of allocation counts as lost. That also restarts a job whose handles a pool of threads has made. To accept objects whose first bytes were alike mended that, but a fourth tester got wrong answers from it, so it was undone. |
| An old pointer to another block's memory counted as a loss. | Nothing said whose an allocation was. | A build claims its own in that table, and no other follows a pointer into them. |
| An offset pointer from a library's load equalled the start of another allocation, and was moved to each block's copy of that. The suite found it with the drawn layout of seed 5. | It looked like a plain pointer. | If a load has hidden memory, its small allocations from `new` stay in place too, and pointers to the loader's or to earlier memory are left alone. |

**Memory from a step.** A pybind11 object that sized its vector at first use started the job again, where 0.4.0 had ignored it. Work space cannot be told from state,
so both now travel, if the table shows that the job's own code allocated them (`tests/ranks/test_late_memory.py`). The first version crashed at a block's second move: the
saved address passed for a leftover of the process before. An independent tester (a model) then showed three silent faults: pointers sorted by address, a buffer that is
rounded up to a boundary at each use, and a pointer in a packed structure. The second now keeps its place within 64 bytes, and the others count as lost again.
So do over 256 buffers: another tester's 20,000 cell lists made saves and moves slower than starting again.
The nodes of a `std::map` or `std::set` count as such buffers, if each points to its parent and their number is the map's own.

**When the watch overflows, and threads.** `tests/ranks/test_allocator_calls.py` tests these.

| how it showed | cause | fix |
| --- | --- | --- |
| After 50,000 frees, or a `realloc`, a restore wrote through a dangling pointer into another's memory. | With bounded memory, a freed address must be used again at some time. | The table shows that the job freed it. If only such pointers lead to an allocation that the job has not made, a change to it counts as lost. At first that restarted jobs with a `std::string`, so libstdc++'s own calls are entered too. |
| After 4 million addresses, a hidden pointer's memory stayed behind. | A full list passed for a whole one. | The build's memory counts as lost. A load stops the job, since blocks would share it. The test lowers the limit. |
| A table that is sorted by address went unnoticed in any library with threads. | Nothing said which allocations the threads had made. | The table has a bit for that, and its clock is atomic. The others get the plain check of their order. |
| Threads that append their objects to a list, or sort them by address, gave them each other's changes. | Only the order was compared. | Each has a digest of all its contents and of what it leads to. Two that have changed places count as lost. |
| That fix restarted OpenMP jobs, as an independent tester (a model) found. | Threads leave their work space in any order. And a table of eight or more that was sorted in both builds counted as lost, though a thread may be overtaken between `malloc` and the clock. | A swap is accepted if the restore overwrites all that differs. The rule for tables was deleted. |
| `ebbtide.run` spoilt a short text from `strdup` in one run of 20, as the same tester found. | It lay over the lower bytes of an old pointer, and was moved as one. | libc's own calls of `malloc` clear their memory too, in a build or a load. |
| Handles from a pool of Python's threads started the job again, where 0.4.0 had moved them. | The same. | They move if every digest agrees, and either all differ or no table is sorted by address. Unlike the rule that was undone, this masks only pointers that are followed, and reads every byte. |

A build with such threads hashes its C memory once, and its checkpoints grow by 24 bytes an allocation. The code for AArch64 was run only in an emulator.

**Still open.** `tests/known_issues/test_compiled_code_and_processes.py` shows these.

- Objects from a library's threads that each build lists in another order, if only something outside them, or something that the steps change, tells them apart. Such a build looks like one in
  which each thread allocates its work space.
- A needless restart, if one thread makes the same objects in another order in each build, or if memory from `strdup` changes at a freed address.
- A hidden pointer, or a short text over an old one, from the import that precedes `ebbtide.run`. That may precede the import of Ebbtide too.
- An offset pointer from a load that equals the start of what `strdup`, a string or another library has made in it, or of a container that is too large to
  swap. To leave such pointers alone would share that memory.
- Linked work space that a step allocates, such as a `std::unordered_map`, counts as lost, as state would. For a pybind11 object 0.4.0 did not look, and so moved it.
  A pointer into the middle of an allocation cannot be told from an offset pointer to its neighbour.

**What failed.** Keeping the list of allocations once frees went unwatched made correct jobs count as lost, as an independent tester (a model) found.
The first version crashed or lost its jobs in a quarter of the drawn layouts. The words that `malloc` adds to an
allocation held old pointers, and a false header led into a guard page.

An independent tester (a model) found that a job starts again if its steps add to a static `std::set`. No fix of that was tried (`tests/known_issues/test_restarts.py`).
