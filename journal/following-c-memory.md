# Following C memory without a compiled part

A block owns the memory that its libraries' statics and its handles lead to. Ebbtide has no compiled code, so it cannot see each
allocation as it is made. It finds them afterwards, as a conservative garbage collector would: it walks glibc's heap, and takes
any word that points into an allocation for a pointer.

A collector can afford a false pointer. A restore cannot, since it would write over someone else's memory. Four things keep
false ones out:

1. Free memory is cleared before a build, so what `malloc` adds to an allocation holds few old pointers.
2. During a build, a library's first 20,000 calls of `free` only shrink the allocation. A pointer that it leaves dangling then
   leads to nobody else's memory.
3. Python's objects and NumPy's arrays are never followed.
4. Memory is saved with the pointers that led to it, and is restored only where the new build has the same pointer, at the same
   offset, to an allocation of the same size. A path is not enough as a name: in a doubly linked list, the first path found
   differs from build to build.

What no plain pointer leads to is found in a list of the build's calls of `malloc`. Someone else may free such memory unseen, so each
listed allocation ends with a mark, and counts only while that is intact.

`malloc`, `free`, `mmap`, Fortran's I/O statements and MPI's calls are diverted by writing to the library's own table of imports, so nothing else in
the process is affected.

| option | why it lost |
| --- | --- |
| Rely only on calling Python at each `malloc` | It misses what libstdc++ and other libraries allocate, and costs microseconds a call. |
| A private copy of each library for each block | Its dependencies stay shared, and pybind11 refuses it. |
| A second C library with a heap of its own | Memory that one allocates and the other frees would crash the process. |
| Restore into new allocations | Pointers that were not found would keep the old ones. |
