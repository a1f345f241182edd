# A file that several blocks held open with "w" gained NUL bytes or lost lines at a move

Status: fixed

**Found by** an independent tester (a model).

**Cause.** The file stayed with the other blocks, while the block that left got its old position back, in a shorter file. A stream
from `once` counted as the first block's alone, and was wound to each arriving block's position.

**Fix.** A block that has a stream of its own takes a copy of the file. The version that stays is not fetched if only the copy has
changed since. A stream from `once` belongs to all of a worker's blocks, has no saved position, and goes on at the end.

**Test.** `test_a_file_that_all_blocks_hold_open_has_each_line_once`, in `tests/data/test_travelling_files.py`.
