# `ebbtide run -- python ...` compares no packages with the machines'

Status: fixed

**Effect.** A Python program gets no warning if the machines have another version of a package, which can change its answer. If they lack the package,
it fails only at the import, once machines are paid for.

**Cause.** A submission learns what a job imports by building the job's class. A program has no class, so `prepare` in `client/submission.py` sends an
empty list of packages. The submission's warning and the log's both rest on that list.

**Fix.** The submission follows the imports in the command, its scripts and the shipped files that those may mean. It asks the program's own Python where its
packages are.

**Test.** `tests/programs/test_python.py`.
