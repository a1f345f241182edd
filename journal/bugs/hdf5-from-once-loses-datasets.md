# An HDF5 file that `ebbtide.once` opened loses its earlier datasets when the job resumes

**Open, with no test yet.** Found by an independent tester (a model) at 4574233. It is a regression: 0.4.0 gets it right.

## What was seen, and the likely cause

340 of 400 datasets; 0.4.0 fetches all 400. workdir.py:193-206 closes the block, places the file and builds again, but rank.py:472 leaves shared resources open and `once` returns the same handle, which writes its empty index over the restored file.

The cause is from reading the source. No fix has been tried.

## How to avoid it

Open it for each write, to append.
