# An unseeded small integer could be taken for a file descriptor

Status: partly fixed

**Admitted** in the manual. A drawn number that equalled an open descriptor in two builds was replaced by the second.

**Cause.** `fileno` returns a plain int, and its classes cannot be patched.

**Fix.** The user's own objects hold no descriptor unless the user's source names a call that gives one, or loads a library.

**Test.** `test_a_drawn_number_is_no_descriptor_in_code_that_asks_for_none` in `tests/ranks/test_generated.py`.

**Left.** Code that both asks for descriptors and draws small integers; see `tests/known_issues/test_variables.py`.
