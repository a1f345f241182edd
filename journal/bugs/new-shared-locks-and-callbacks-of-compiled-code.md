# cffi's `def_extern`, and Fortran's lock on a unit, belong to the worker

Status: open

**Found by** an independent tester (a model).

**How it shows.** Every block of a worker calls the function that the last one registered with `@ffi.def_extern()`. A block that
communicates from within a Fortran I/O statement holds that unit's lock, so the next block to use the unit waits until `stall_s`.

**Cause.** cffi keeps the functions in a table of the interpreter's and in its generated statics, which hold references and so
cannot be copied. libgfortran holds its lock from the start of a statement to the end.

**How to avoid it.** Pass `ffi.callback` as an argument. Compute the value first, and then print it.

**Tests.** `tests/known_issues/test_compiled_code_and_processes.py`. No fix was tried. The same kind of fault with f2py's
callbacks is fixed, since an attribute that is set on a compiled module is now the block's own.
