# Habits that the manual listed as not moving

Status: fixed

What was still open below ended when each block became a process. Its jobs are in [the corpus](../corpus.md).

**Found by** the project's own trials, and confirmed by an independent tester (a model).

**How it showed.** Each job completed with a wrong answer after one resize.

| habit | now |
| --- | --- |
| An attribute set on a library's module | It is swapped and saved as a builtin is. The module is watched only if the job's code assigns to it. |
| A child program's `TMPDIR` | C's environment holds a string whose end each switch writes over. |
| An option of an installed package | Plain values under names such as `config` or `options` move. A table in which the job's code sets an option by name is swapped with its block. |
| Another thread's thread-local data | It counts as lost, so the job starts again at a fixed size. |
| `scratch` that carries data | It is saved and moved, less its pages of zeros. |

Working files, sets hashed by address, frozen globals, lagged memos and changed `once` values have entries of their own.

**Cost.** An import in a worker takes one more call. A watched module's attributes take about 35 ns longer to read. A job that sets an option reads its table at each switch. Checkpoints and moves grow by the
`scratch` that a job uses, which in the benchmark solvers is up to four times the state.

**Tests.** `tests/ranks/test_process_settings.py`, `CarriesDataInScratch` in `tests/ranks/habits.py`, and `tests/known_issues/test_compiled_code_and_processes.py` for what is open.

**What was set aside.** Carrying every changed value of a package would also carry the flags that say that it has started up, and
giving each block its own counters would let two blocks put one name into a cache that they share. So other state in a package is still open.
Zeroing `scratch` at each boundary would give one answer at all sizes, but not the plain program's, and would touch pages that
are never used. Filling it with NaN would break jobs that rely on its zeros. Saving only small ones would make `check` pass a
job that is wrong at its real size. Page protection cannot tell a read of an old cell from a read of a new one beside it. So no way was found to
know that a job keeps its word, and `scratch` gave up being never saved.

**A second attempt at packages.** Their public generators are now swapped as the global ones are, and so are the options of an object whose methods the job calls:
an independent tester (a model) had seen `with mpmath.workdps(40)` reach other blocks. `tests/ranks/test_process_settings.py` covers both.

Each block was also made to import for itself any package of up to 128 KiB of plain Python that no larger one uses. That mended counters, lists and memos, but it was
undone: within 15 minutes an independent tester (a model) had nine jobs that 0.4.0 ran rightly and it did not. A package's code relies on being imported once, and on its own
`__reduce__`. `immutabledict` kept a stale hash, `ebbtide.run` could not copy the classes of `multipledispatch`, an import in a thread failed, and the linked list of `pylru`
took 2 GB. The trial did show two faults in saving, which stay mended: an object with a weak reference fell back on its lossy `__reduce__`, and the links of a `TTLCache` were dropped.

**A third attempt, which stays.** Those nine jobs used packages whose classes save themselves, or that have no state at all. So a package is now imported for each block
only if its source shows state (`job/loading/package_state.py`), and if it has none of the traits that broke (`small_packages.py`). A memo does not count as state. Of the
packages of the test environment, and 18 more that the tester had used, none qualifies; `sobol_seq` does, and was run on a cluster. Two trials still failed at first: an import in a thread, after which a package now stays
shared, and [`--from`](from-resets-late-modules.md). A job that 0.4.0 had saved started again, since an array that it had from the package got another path; an older checkpoint may now name it by any.
A new tester (a model) had four more packages that were right before. One that makes classes in a call, patches a shared module, or only grows a table now stays shared, and a code object is saved.
So does one that the job's compiled module may import: a Cython module kept the first block's `psychrolib`, and gave wrong answers. An undeclared import by a shared package did the same, so
the first 2 MiB of each package beside it are searched too, as are the globals of loaded modules. If an import statement still escapes that, the job stops and says what to import first. A call of `once` that advances a package's state is made by each block.
A Cython module that compresses its names cannot be searched, so beside one every package stays shared.
A process that meets such a package makes that search once, in about 1 s with 123 projects on a busy machine. The tests are in
`tests/ranks/test_small_packages.py`. The expected failure's own package is now among them, so the one that remains imports `ctypes`.

For other packages no fix was found short of a process for each block. Compiled code cannot be loaded twice. A shared package would hold only the first block's classes of a package
that it uses, and a package that registers with another would do so twice. Swapping a package's tables by their contents would cost each switch time in proportion to
its caches, and stopping at a change would refuse every job that uses SymPy or Numba, which count the names that they make.
