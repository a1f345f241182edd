# Inputs that the constructor finds with `glob` are uploaded, and the blocks get none

Status: fixed

**Found by** an independent tester (a model). The job completed with 0 for 195, and `check` passed it.

**Cause.** An input has no name in a block's directory, and nothing compared the blocks' builds with the first.

**Fix.** If the first build has listed or tested the file of an input, the job is built again with only its shipped files. It is refused unless it then makes the same inputs and has as many blocks.

**Cost.** Its effect on speed was not measured.

**Test.** `tests/job/test_first_build.py`.
