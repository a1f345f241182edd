# The directory lost its name, and `..` found nothing

Status: fixed

**Found by** an independent tester (a model). A wrapper that reads `$(basename $PWD).in` or `../shared.dat` took its default, with
status 0. `../code/params` was the directory's own `params`.

**Cause.** Every copy lay at `_/_/_/code`, with nothing around it.

**Fix.** The copy has the directory's own path. A name above it means the machine's own file. A machine that does not see the
user's files notes each name that is sought there in vain, and `run` exits with 74 if the user has it. An argument such as
`-i../deck` is refused.

Listings above the directory were at first wrong in silence: empty on such a machine, and elsewhere without the user's names once the job had made one. The tracer had chosen a folder when it was opened,
which `mkdir -p` does too. It now merges both folders when one is read, and notes a listing that may lack the user's names. `result --files` reads the notes as `run` does, for a job that no `run` has followed.

An independent tester (a model) found two faults in that. A shipped file that the job had renamed was still listed. And Python's own listing of a linked script's folder counted as a miss,
so an import's listing is not noted.

That exemption at first hid a program's own first listing too. It now goes by the flag with which a rank's Python marks the listings of its importer, and each module that is sought there in vain is noted by name.
Only a Python that runs without Ebbtide's `sitecustomize`, as with `-E`, is still excused its first listing of a folder with code.

A folder that holds the directory is also noted when it is listed by its absolute path, whether or not the machine has it. A top-level one, such as `/tmp`, means the machine's own.

**Cost.** Its effect on speed was not measured.

**Test.** `tests/programs/test_run.py`.
