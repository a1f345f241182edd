# Jobs that 0.4.0 had saved went on to wrong answers

Status: fixed

Nothing is rebuilt or merged any more: see [starting from a state](../starting-from-a-state.md).

**Found by** an independent tester (a model), and by resuming each job of `tests/ranks/habits.py` from variables that 0.4.0 had saved.

**How it showed.** A suspended job that read back a working file or a SQLite database completed with another answer, and an open log gained
NUL bytes. So did jobs with a used cursor, a changed value of `once`, a factorisation of drawn numbers, an overwritten constant, an aligned
buffer, a view of an array of objects, a shape set in place, a set of objects, or a global that a memo or a ufunc had frozen. 0.4.0 resumes these
wrongly too. `--from` such a job brought none of its files, so deleting the source lost them.

**Cause.** The fixes of 0.5.0 act when a block is saved, and an older checkpoint has had none of them. Its manifest lists no files: only
indexes beside it do, which `--from` and restores did not read.

**Fix.** `store/older_files.py` adds the indexed files to such a manifest, as files that all blocks miss. A job may write on in them, in a new
piece as under 0.4.0, and reading one starts it again from `setup`. A file that the new build has made with the same contents is not missed.
If the job failed or crashed, its files' names are unknown, and any file that a hook adds to, or reads and then replaces, is missed.
`--from` copies the indexed files.

`job/ranks/older_restoring.py` puts the old sets in order, and counts the other cases as lost, from the new build and the job's source.

A second tester found more: a job that asks for a file's size, or whose compiled code is reading a file, now starts again, and so does one that
does not find a folder. No restored writer leaves a hole. An array of `once` that is only passed on, and a set of classes, no longer cost a job its work.

**What was rejected.** Giving the files' contents back. An index names neither a block nor an iteration, and no rollback undid a write, so a
file may be a piece, or ahead of the checkpoint. Every worker would also have to fetch every file.

We had first called the rest traceless, but most of it shows in the source or in later steps. These now count as lost: a view that `setup` got from a Numba
function, an option that it set in a library, a `scratch` array that only it fills or that steps only add to, memory behind a hidden pointer that changes
after the restore, and a listing of a folder that the steps write in, if the earlier files' names are unknown.
Independent testers (models) found that our first rules restarted sound jobs too: for a local named like an import, or an array
that is cleared under another name. The rules are narrower now, and hold under `--from` as well.
A later tester found more: a seed that is set in a loop or after `min`, and `zip` beside a cached file. `older_scratch.py` now takes an array's other names from
the build, and follows it into the job's functions. At first a view of a part counted, and a tester's job that cleared only a ghost cell resumed wrongly.

**Still open.** A `scratch` array that is passed to a library's function looks the same whether it carries data or not. Nor is there a trace of hidden memory
that only `setup` changed, or of a file whose name was lost and which the job only tests for. Only starting every older job again would cover these.
The rules also start some sound jobs again, as for an option that no step needs. Exempting display options was tried, and gave a wrong answer.
A checkpoint of a job with an unchanged Cython object that has a memory view starts it again too. We ran that: 0.4.0 itself saves the view
as lost, says so in the log, and leaves no sign of whether it had changed. So that restart is needed.

**Cost.** A job in doubt starts again even if it would have been right, and under `--from` it stops. Each rebuild of a block with a cache hook
hashes its constant twice.

**Test.** `tests/upgrade/test_stored_habits.py`, `test_stored_variables.py` beside it, and `tests/known_issues/test_upgrade.py`.
