# A job whose files took over half the disk failed at a rollback, or at a rename

Status: open

**Found by** an independent tester (a model). With 160 MiB on a disk of 256 MiB, a lost machine failed the job. So did `mv out out.done`, and again after `resume`.

**Cause.** A rollback built the new tree before it removed the old. The journal copies each file that gets a new name, since programs such as `gzip` would count its hard link.

**Fix.** If the disk lacks room for both trees, the old one goes first, and the new one is built from the store. The free space is asked beforehand, since filling the disk would fail other jobs. A quota shows only by the attempt.

**Left.** A rename still needs room for a copy of what it renames. Keeping the link instead would need every `stat` of every rank to be corrected, also those that now pass the tracer. A record of the new name, with no link, would have to be followed through later renames on other hosts.
Neither was built.

**Test.** `tests/directory/test_room.py`, and the expected failure in `tests/known_issues/test_files.py`.
