# A folder was listed in another order after a move

Status: fixed

**Found by** an independent tester (a model).

**How it shows.** A program that lists a folder twice, or adds up its files in the listed order, could give other bits after a move. The manual stated
it.

**Cause.** The order depends on the file system's type, history and seed.

**Fix.** The tracer answers `getdents64` for the rank's own folders, in the order of the names' CRC-32. Unlike a count, such a position stays valid
while entries come and go. Other folders are left to their file systems, since a restore does not make them anew.

**Test.** `tests/snapshot/test_identities.py`.
