# Callbacks of compiled code belonged to the worker

Status: fixed

What was still open below ended when each block became a process. Its jobs are in [the corpus](../corpus.md).

**Found by** an independent tester (a model).

**How it showed.** With no fault, every block of a worker called the function that the last one had set on an f2py module, or
registered with cffi's `@ffi.def_extern()`. A block that communicates from within a Fortran I/O statement stalls its worker.

**Cause.** The module, and cffi's table, exist once in a process. libgfortran holds a unit's lock until the statement ends.

**Fix.** An attribute that a block sets on a compiled module is its own. cffi is given a function that calls such an attribute.
A block that prints while another holds the unit's lock is lent a unit on the same descriptor, which costs two calls into Python for each `write`.
Under `ebbtide.run`, a callback that the import had made saw the caller's globals. Each block now gets a new callback, of its own copy of the
function, and that address replaces the old one in its C memory.

**Test.** `test_each_block_has_its_own_extern_function_of_cffi`, `tests/ranks/test_hidden_c_memory.py`, and `tests/ranks/test_fortran_output.py`. The expected failure before it had
never shown the stall, since its Fortran did not compile.

**Later.** A library with threads may print so too, on the thread that runs blocks. A statement on any other unit that another block has locked
stops the job by name, since two units on one file would write over each other.

An independent tester (a model) found that a worker aborted when two blocks communicated in callbacks of a pybind11 module. pybind11 keeps each thread's calls in
a list, and checks that they return in order. Each block now has its own head of it (`tests/ranks/test_pybind11_calls.py`; also run with pybind11 2.13 and 3.1).

A library's other threads cannot call Python, so one that printed while another block had the unit locked stalled the worker. A block that gives way within a
`print` now lends a unit beforehand, and a few instructions of machine code put its number in the threads' statements.

A block that writes lines to a locked unit that was never opened is lent one on a file in memory. Its text is passed on once the lock is free.

A new flush at the end of `ebbtide.run` then turned the stop by name into a hang, as the suite showed: it waited for the unit that the failed block had locked. It now
leaves Fortran's units to the process's exit.

**Still open.** Any other statement on a shared file stops the job by name (`tests/known_issues/test_compiled_code_and_processes.py`). A read needs the unit's
position, and an opened unit may have settings that a lent one lacks.
