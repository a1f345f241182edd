# Habits that the manual listed as not moving

Status: partly fixed

**Found by** the project's own trials, and confirmed by an independent tester (a model).

**How it showed.** Each job completed with a wrong answer after one resize.

| habit | now |
| --- | --- |
| An attribute set on a library's module | It is swapped and saved as a builtin is. The module is watched only if the job's code assigns to it. |
| A child program's `TMPDIR` | C's environment holds a string whose end each switch writes over. |
| An option of an installed package | Plain values under names such as `config` or `options` move. A worker's blocks still share them. |
| Another thread's thread-local data | It counts as lost, so the job starts again at a fixed size. |
| `scratch` that carries data | Open. |

Working files, sets hashed by address, frozen globals, lagged memos and changed `once` values have entries of their own.

**Cost.** An import in a worker takes one more call. A watched module's attributes take about 35 ns longer to read.

**Tests.** `tests/ranks/test_process_settings.py`, and `tests/known_issues/test_compiled_code_and_processes.py` for what is open.

**What was set aside.** Carrying every changed value of a package would also carry the flags that say that it has started up.
Zeroing `scratch` at each boundary would give one answer at all sizes, but not the plain program's, and would touch pages that
are never used. Filling it with NaN would break jobs that rely on its zeros. Saving only small ones would make `check` pass a
job that is wrong at its real size.
