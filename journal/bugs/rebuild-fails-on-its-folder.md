# A build that made a folder outside the working directory failed when it was repeated

Status: fixed

**Found by** a developer (a model), with ordinary habits on a cluster. `os.mkdir` raised `FileExistsError` in the second build. So did a link, and mode `x`.

**Cause.** The folder was the first build's, or that of the constructor which `submit` had run.

**Fix.** Passing over every such call would break a lock, and a search for the first free `run-N` would write over an earlier run. So the call
still fails, and only a build that fails of it is repeated, with that line passed over (`exclusive.py`). A block's first build takes a folder only
if each file in it is newer than its worker, or is [marked](removed-files-come-back.md) as a discarded build's.

**Cost.** One more build on each worker for each such line.

**Test.** `test_files_elsewhere.py`, in `tests/ranks` and `tests/data`.
