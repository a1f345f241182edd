# Callbacks of compiled code belonged to the worker

Status: partly fixed

**Found by** an independent tester (a model).

**How it showed.** With no fault, every block of a worker called the function that the last one had set on an f2py module, or
registered with cffi's `@ffi.def_extern()`. A block that communicates from within a Fortran I/O statement stalls its worker.

**Cause.** The module, and cffi's table, exist once in a process. libgfortran holds a unit's lock until the statement ends.

**Fix.** An attribute that a block sets on a compiled module is its own. cffi is given a function that calls such an attribute.

**Test.** `test_each_block_has_its_own_extern_function_of_cffi`.

**Still open.** Under `ebbtide.run`, a callback that the import registered sees the caller's globals. The Fortran lock, for which
no fix was tried: compute the value first, and then print it (`test_a_block_may_communicate_within_a_fortran_print`).
