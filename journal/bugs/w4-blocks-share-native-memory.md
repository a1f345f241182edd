# Blocks shared native memory

Status: partly fixed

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

**Still open.** The memory of a library that starts threads is not copied, since they would go on using the original. Under
`ebbtide.run` the blocks share a C `FILE` from the import. A live block's cyclic garbage is finalized in whichever block runs.

**What failed.** The first copies were right only until the constructor was repeated, which added its effects twice.
