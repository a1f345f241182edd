# Blocks shared native memory

Status: fixed

What was still open below ended when each block became a process. Its jobs are in [the corpus](../corpus.md).

**Found by** independent testers (models).

**How it showed.** With no fault, a job's answer depended on how many blocks a worker held: a C++ global vector, the statics of a
linked library, three libraries of one name, statics called `completed` or with `f2py` in their names, Fortran's generators and
I/O units. Under `ebbtide.run` all blocks used the heap that the constructor had allocated. A departed block's `__del__` freed
another block's memory.

**Cause.** Only the bytes of static variables were swapped, so what they pointed to at load time was common to all. Libraries
were noticed one at a time and known by file name. libgfortran's state was nobody's. Finalizers ran whenever the collector did.

**Fix.** Each block gets a copy of the memory that a library allocates as it loads, and under `ebbtide.run` of all that the
caller's statics and handles lead to. Pointers into Python's arrays are moved to the block's copies. A constructor that is
repeated starts from the statics as it first found them. Libraries that one `dlopen` brings are noted together, by path.
Fortran's generators are swapped, and a unit number that another block holds is replaced by a spare one. A block is freed with
its own statics in place. See [the design](../following-c-memory.md).

**Cost.** A call into Python for each Fortran I/O statement of a library that opens units. One garbage collection for each block
that leaves, if the job has a library and may have finalizers. Copies of C memory are never freed.

**Tests.** `tests/ranks/test_compiled.py`, which draws layouts of C and C++ memory and compares with one process for each block.

**Three later fixes.**

- None of the memory of a library that could start threads was copied. Now only what its waiting threads hold is left out, as their stacks show.
- Under `ebbtide.run` the blocks shared a `FILE` from the import, and on a cluster one that a library opened as it loaded. One that is only read is
  now opened again for each block.
- A live block's cyclic garbage was finalized in whichever block ran, or never if the block moved first. During a collection, the other blocks'
  objects with finalizers are now held, and a block's garbage is collected after its build and before a save. An object counts if it is of the
  job's own class, and has `__del__`, is known to `weakref.finalize`, or holds an object of a compiled module.

They are tested in `tests/ranks/test_hidden_c_memory.py`. In a job with its own library, each collection and each save now scans the collector's
objects, and a save collects if a hook has made an object with a finalizer.

**Still open.** The threads that a library starts as it loads, and the memory that they hold, are common to a worker's blocks. So is all its
load-time memory if some thread never waits. A copy would have no threads, and a stop at any change would refuse every thread pool.
`tests/known_issues/test_compiled_code_and_processes.py` shows it.

**What failed.** The first copies were right only until the constructor was repeated, which added its effects twice. Holding only the objects of
the generation being collected missed an old one whose last reference lay in a young cycle. Holding a departed block's objects through its last
collection made their finalizers run in the next block.
