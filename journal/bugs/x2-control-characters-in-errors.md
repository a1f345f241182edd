# A job's exception reached the terminal with its control characters

Status: fixed

**Found by** an independent tester (a model), through `resume --wait`.

**Cause.** Each caller had to remember to clean a job's text, and the handler of errors did not.

**Fix.** Every remark and error passes through one function, which replaces control characters.

**Test.** `tests/cli/test_true_reports.py::test_an_error_carries_no_control_characters`.
