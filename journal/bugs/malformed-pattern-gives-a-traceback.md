# A malformed `--include` pattern gave a raw error

Status: fixed

**Found by** an independent tester (a model), with `--include 'data/**.txt'`.

**Cause.** `Path.glob` raises `ValueError` for a `**` within a name, and nothing caught it.

**Fix.** The submission is refused with the pattern and the reason.

**Test.** `tests/job/test_shipping.py::test_a_malformed_pattern_is_refused_by_name`.
