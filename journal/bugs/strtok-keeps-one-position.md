# The blocks of a worker share the position of `strtok`

Status: open

**Found by** an independent tester (a model).

**How it showed.** A library that began a `strtok` in the constructor, and took one token in each step, gave wrong answers with no warning.

**Cause.** The position is a variable of the C library, which is neither swapped nor saved.

**Fix.** None has been tried. Calls could go to `strtok_r` with a word of the block's own. But most libraries leave that word pointing into a buffer that is
gone, and it must not then count as a lost address.

**Test.** `tests/known_issues/test_compiled_code_and_processes.py`.
