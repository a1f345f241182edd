# Hard links were shipped as separate files

Status: fixed

**Found by** an independent tester (a model). After `ln restart.dat fort.10`, a program that wrote one name read the old contents
by the other.

**Cause.** Shipping ignored inode numbers.

**Fix.** The bundle and the trees keep hard links, and a listing has all names of such a file or none. A file with names that are
not shipped gets a stand-in name in the bundle. The return writes in place only if that name has changed, so a backup made by `cp
-al` survives a program that replaces its files.

**Cost.** Its effect on speed was not measured.

**Test.** `tests/programs/test_run.py`.
