# After a move, `dlopen` ran the wrong library and `rmtree` failed

Status: fixed

**Found by** an independent tester (a model).

**How it shows.** A job that compiled a kernel in each step ran another kernel in 29 of 180 calls. A library that was reached by a second name was
loaded twice. `shutil.rmtree` took its folder for a link.

**Cause.** Only open files kept their device and inode numbers. A new file could get the number by which the loader knew an old one.

**Fix.** `snapshot/identities.py` keeps the identity of each file that is open, mapped or has been asked about, and gives no other file the same. New
files show the device of their old folder. Recording the whole directory would cost every rank a walk of all ranks' files at each save; this costs one
`lstat` for each file that the rank has asked about. Outside its own folders only the last 64 names are kept, and only if the inode number is
unchanged, so that a replaced file still looks replaced.

**Test.** `tests/snapshot/test_identities.py`.
