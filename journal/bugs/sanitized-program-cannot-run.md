# A program built with `-fsanitize=address` could not run

Status: fixed

**Found by** an independent tester (a model). It exited with 1 before `main`, or with a static runtime at its end.

**Cause.** The runtime demands to be the first library, and Ebbtide preloads two. Its search for leaks must trace the process, which is traced already.

**Fix.** Ranks get `verify_asan_link_order=0` and `detect_leaks=0` before the user's own options. The submission says that leaks are not looked for.

**Cost.** It was not measured.

**Test.** `test_a_sanitized_program_runs`.
