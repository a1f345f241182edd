# A rebuild fails on its own folder elsewhere, or leaves an extra file

Status: open

**Found by** a developer (a model), with ordinary habits on a cluster.

**How it shows.** `os.mkdir` outside the working directory raises `FileExistsError` in the second build. A file whose name each build
draws is fetched once for each build. So is block 0's file from each worker's first build, as `NAME.seat-N`, if Python did not write it.

**Why it is left.** Passing over an existing folder would break a lock, and a search for the first free `run-N` would write over
an earlier run. Removing what only the latest build made could take a file that the block needs, such as a compiled library.

**Test.** `tests/known_issues/test_files.py`.
