# A job starts again at a resume if its constructor removes its HDF5 file, opens it with "w-", or creates a group in one opened with "a"

**Open, with no test yet.** Found by an independent tester (a model) at 4574233. It is a regression: 0.4.0 gets it right.

## What was seen, and the likely cause

"a" + create_group; remove + "w"; mkdir + "w-". 0.4.0 goes on. workdir.py:209, 212; rewriting.wrap_hdf5 forgives existing groups only for "w".

The cause is from reading the source. No fix has been tried.

## How to avoid it

Open it with "w".
