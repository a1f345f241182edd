# A rebuild leaves an extra file

Status: open

**Found by** a developer (a model), with ordinary habits on a cluster.

**How it shows.** A file whose name each build
draws is fetched once for each build. So is block 0's file from each worker's first build, as `NAME.seat-N`, if Python did not write it.

**Why it is left.** Removing what only the latest build made could take a file that the block needs, such as a compiled library.

**Test.** `tests/known_issues/test_files.py`.
