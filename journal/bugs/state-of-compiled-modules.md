# Blocks shared some state of compiled modules, and correct ones were refused

Status: fixed

What was still open below ended when each block became a process. Its jobs are in [the corpus](../corpus.md).

**Found by** an independent tester (a model), with modules from pybind11, nanobind, Cython, cffi and f2py.

| how it showed | cause | fix |
| --- | --- | --- |
| A module's state, from `PyModule_GetState`, started again after a move. A change to a class's attribute reached other blocks. | Neither was looked at. | The state travels, and such a change stops the job by name. |
| That stop then refused a memo in a Cython class, which 0.4.0 ran correctly. | A memo looks like state. | Each block has its own copy of a class's table that starts empty. |
| A static variable of a function that takes a `py::array_t`, or of a lambda in `PYBIND11_MODULE`, was shared and never saved. | Its symbol holds the word `pybind11`. | Only the outermost name in a C++ symbol says whose it is. |
| So were a Cython module's variables under `language=c++`, and the vectors of code that it wraps. | Their symbols did not begin with `__pyx_v_`. | The same. |
| A module from cffi failed with "the global ffi has changed". | `ffi` caches the types that it is asked for. | It counts as a handle. |
| A Cython module under `language=c++` that kept nothing counted as lost. | Its caches of globals were taken for the user's variables. | They are left alone. |
| Small memory from `PyMem_Malloc`, and a NumPy array that only C++ holds, started again after a move. | Python's pools are not followed. | In a build that memory comes from `malloc`, and such an array's data is followed. |
| A callback set on an f2py module reached only the first block. | Python copies such a module at each import. | All blocks get the first. |
| A handle in an array of integers, as f90wrap keeps, crashed the job after a move. | It travelled as a number. | The new build's pointer is put back. |
| A `std::ifstream` lost its position. | `fseek` read ahead, and C++ uses only the descriptor. | A `FILE` with no buffer is moved by `lseek`. |
| A `tmpfile` and a Fortran scratch file went back to the build's contents. | They have no name. | The first travels. A change to the second counts as lost, since libgfortran keeps its length and state apart. |
| A callable global with work space, which 0.4.0 ran correctly, was refused. | Work space cannot be told from state. | Each block gets a copy, which travels, so either is right. |
| A `cdef class` with a memory view started the job again whenever its block moved, even unchanged. | Cython pickles the view as an object that `pickle` refuses. | It is saved as an array over the same memory. |
| That fix silently parted a view from an array or a pointer that led to the same memory, as an independent tester (a model) found. | The restored object got new memory. | The build lists the view's array, so it is restored in place. A view of memory that is not NumPy's must stay unchanged, or is lost. |
| An object with `py::pickle` silently parted from an array over its buffer, or from the object that it was a reference into. | It was restored as a copy. | One whose memory all travels is the new build's object, and `ebbtide.run` constructs it for each block. Such a reference from a step counts as lost. |
| An object of a small C type with no `tp_new` crashed the job after a copy. | It passed for a Python class. | A class with C methods of its own does not. |
| A callable global with two names was refused if it changed. | A copy would have parted from the other name. | Both names get one copy. |
| A changed view of an `array.array` or a `bytearray` started the job again. | Only NumPy's arrays were listed behind a view. | Those buffers are too, and are restored in place. |
| The test of that fix crashed a save. | A global `double *` passed for a Python object, since a class's address happened to follow the number. | An object must also have a possible count of references (`tests/ranks/test_heap.py`). |

**Still open.** A callable global that `pickle` refuses, or to which a bound method or a view leads, is still refused if it changes: a copy
would part from those (`tests/known_issues/test_compiled_code_and_processes.py`).

An object of a Python subclass of a compiled class starts the job again if an attribute changes, unless `pickle` takes it. Its attributes would have to be restored in place
and its C memory followed, and an object is sorted into only one of those kinds. No fix was tried.

A changed view of memory that no array or `bytearray` owns starts the job again, unless all of its object's memory travels as C memory and its other fields are unchanged, since nothing tells what else leads to that memory.

**Cost.** Each block holds a copy of each callable global, less its large arrays, and its switches take the slower path, as with any static variable.

**Tests.** `tests/ranks/test_compiled_modules.py`, `tests/ranks/test_cython.py` and `tests/ranks/test_compiled.py`.
