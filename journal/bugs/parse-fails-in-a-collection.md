# Reading a job's source could fail with a `SystemError`

Status: fixed

**Found by** the test suite, once: `ebbtide.run` raised "AST constructor recursion depth mismatch".

**Cause.** Before Python 3.11.8, a parse fails if a garbage collection in its middle runs code that parses too (CPython's gh-106905). Here a
finalizer logged a traceback. Planning a submission already guarded against that, but four other places called `ast.parse` themselves.

**Fix.** All parsing goes through `job/loading/parsing.py`, which switches the collector off, and the linter refuses `ast.parse` elsewhere.

**Test.** `tests/job/test_parsing_in_threads.py::test_the_search_for_mpi_calls_survives_it_too`.
