# Each retry of a save left its images in the store

Status: fixed

**Found by** a developer (a model), who once saw a save that waited for a full disk add about 40 MB to the store at each try.

**Cause.** A worker's part has several steps: images, the base, other pieces, and files. After an error the whole part was repeated, but only the failed step took back its writes.
The earlier ones stored everything again under new keys. A tree's files were also left if its own record did not fit on the job's disk.

**Fix.** A part remembers its finished steps (`Steps`), and a tree's record is written within the block that undoes its writes.

**Tests.** `tests/store/test_repeated_saves.py`, in which three failures left 3.5 to 4.1 MB for a part of 1.0, and
`tests/directory/test_own_tree.py::test_a_save_that_finds_the_jobs_disk_full_leaves_no_files_in_the_store`. Both inject the errors. The first sighting had no script to run again.
