# The blocks of a worker shared the state of `strtok`, `getopt` and `hsearch`

Status: fixed

What was still open below ended when each block became a process. Its jobs are in [the corpus](../corpus.md).

**Found by** an independent tester (a model), for `strtok`. The others were found by looking for the same mistake.

**How it showed.** A library that began a `strtok` in the constructor, and took one token in each step, gave wrong answers with no warning. One that read
its options with `getopt` saw none in a worker's second build. All blocks used the first one's table of `hsearch`.

**Cause.** These are variables of the C library, which were neither swapped nor saved.

**Fix.** Those with no symbol are found as the word that a call sets. The table of `hsearch` counts as a static variable. The two positions are swapped, and that of
`strtok` is saved as an offset in memory that travels. Most code leaves it in a buffer that is gone, so one that cannot travel counts as lost only when it is used.

**What lost.** As a static variable, that position would be followed into memory that others have since been given. And a call of `once` that parses a text would
count as having an effect, and be made by each block.

The first fix started `optind` at 0, at which glibc forgets the last arguments. An independent tester (a model) showed that a library may read it first. It now starts at 1,
and glibc's own flag is cleared.

**Cost.** A job whose library calls one of these takes the slower switch between blocks, as it does for any static variable. One whose step leaves a new table of
`hsearch` starts again at a move, even if that is work space (`tests/known_issues/test_compiled_code_and_processes.py`).

**Test.** `tests/ranks/test_c_library_state.py`.
