# A returned file was torn, or came after its marker

Status: open

**Found by** an independent tester (a model). A reader of `restart`, which the job replaced by a rename, got half of each version. A full disk left a file that was neither version. `DONE` appeared while `result` was still yesterday's.

**Cause.** A sync patched a file whenever one piece was unchanged, or the file was small, whatever the job had done. It overwrote before it had room to grow. And it took the names in alphabetical order.

**Fix.** Each entry has a mark that changes when another file takes the name. With the same mark the sync writes in place, and with another it renames, taking unchanged pieces from the old file. In place, what lies beyond the old end is written first.
That needs no `fallocate`, which NFS 3 lacks. Files come in the order in which they were last written or got their names, and after an error no later one comes, except in a fetch.

**What remains.** The kernel's times advance by ticks of up to 10 ms. Within one tick the smaller file comes last, which is wrong for a marker that is larger than its result. And a file that waits for the job's stop, since somebody else has changed it too, holds back no other: two runs that each write one file early would otherwise see nothing more until then.
Folders come before all files. So one that a job publishes by a rename appears empty and is then filled: another tester's watcher saw 1 file of 200. 0.6.0's order was by name, with a folder before its files too.

**Cost.** A shipped file that the job overwrites is copied to `.ebbtide-kept`, where it used to be moved. See [syncing](../syncing.md#the-folder-keeps-its-notes-and-both-are-on-the-disk).

**Tests.** `tests/programs/test_whole_files.py`. The expected failure is in `tests/known_issues/test_syncs.py`.
