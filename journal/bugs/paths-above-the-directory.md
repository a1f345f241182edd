# The directory lost its name, and `..` found nothing

Status: partly fixed

**Found by** an independent tester (a model). A wrapper that reads `$(basename $PWD).in` or `../shared.dat` took its default, with
status 0. `../code/params` was the directory's own `params`.

**Cause.** Every copy lay at `_/_/_/code`, with nothing around it.

**Fix.** The copy has the directory's own path. A name above it means the machine's own file. A machine that does not see the
user's files notes each name that is sought there in vain, and `run` exits with 74 if the user has it. An argument such as
`-i../deck` is refused.

**What is left.** On such a machine a listing above the directory, as for `../*.dat`, is empty and nobody is told. A listing
cannot be told from the way that `mkdir -p` opens `..`. On any machine, once the job has made a name in such a folder, a listing
shows only the job's own names. A job that no `run` follows is not told of missed names either.

**Test.** `tests/programs/test_run.py`. What is left: `tests/known_issues/test_paths_above.py`.
