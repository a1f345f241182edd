# Following C memory without a compiled part

A block owns the memory that its libraries' statics and its handles lead to. Ebbtide cannot see every
allocation as it is made. It finds them afterwards, as a conservative garbage collector would: it walks glibc's heap, and takes
any word that points into an allocation for a pointer.

A collector can afford a false pointer. A restore cannot, since it would write over someone else's memory. Five things keep
false ones out:

1. Free memory is cleared before a build, and so is what `malloc` and `new` hand out during it. Unwritten bytes then hold few old pointers.
2. During a build, a library's first 50,000 calls of `free` only shrink the allocation. A pointer that it leaves dangling then
   leads to nobody else's memory.
3. Python's objects and NumPy's arrays are never followed.
4. Memory is saved with the pointers that led to it, and is restored only where the new build has the same pointer, at the same
   offset, to an allocation of the same size. A path is not enough as a name: in a doubly linked list, the first path found
   differs from build to build.
5. What the job's code has allocated for one block is never followed from another.

What no plain pointer leads to is found in a list of the build's calls of `malloc`. Someone else may free such memory unseen, so each
listed allocation ends with a mark, and counts only while that is intact.

`malloc`, `free`, `mmap`, Fortran's I/O statements and MPI's calls are diverted by writing to the library's own table of imports, so nothing else in
the process is affected. A library's constructors run before that table can be reached. So while one of the job's libraries loads, the symbols of
`malloc` and `free` in libc and libstdc++ point to the stand-ins, and a call counts only if it comes from the job's code.

Those stand-ins are about 130 instructions of machine code, in `job/ranks/thunks`, which append each call to a log. The listing for x86-64 runs in the
tests. That for AArch64 has been run only in an emulator (Unicorn), through each of its exits.

| option | why it lost |
| --- | --- |
| Rely only on calling Python at each `malloc` | It misses what libstdc++ and other libraries allocate, and costs microseconds a call. |
| A ctypes callback as the stand-in | It needs the GIL, loses a pending exception, and would run Python under the loader's lock. |
| A C extension as the stand-in | Installing Ebbtide would need a compiler, or a wheel for each platform. |
| A private copy of each library for each block | Its dependencies stay shared, and pybind11 refuses it. |
| A second C library with a heap of its own | Memory that one allocates and the other frees would crash the process. |
| Restore into new allocations | Pointers that were not found would keep the old ones. |
