# With no shared folder, a program's ranks cannot use one name for scratch

Status: fixed

**Found by** an independent tester (a model), as a lead. Two ranks each wrote one name anew and read it back, with no message in between. The job failed by name, though the manual allows that.

**Cause.** Only a Python job's notes are given the count of received messages. A program's assume a message between any two calls.

**Fix.** A program's rank now counts its messages too, but only for a file that it has written anew. So the rules on folders and earlier looks stay as they were. Two rules are stricter than a Python job's,
since a script's ranks may send no message at all. A rank that looks eight times at such a file is waiting for another. And a scratch file that has been removed is still needed by a rank that has looked for it, listed it or kept a file of that name.

A restore forgets which files were written anew, so a read across one is a need. So is `mv` to the common name, which first asks whether that is taken.

**Cost.** Each of a program's calls on its directory reads the count. That was measured together with [the fix for hard links](write-through-a-new-link-is-no-need.md).
Ranks that take turns at one name by other means than messages or the directory's files, such as by sleeping, now read their own versions as a Python job's do. They used to be stopped.

**Test.** `test_a_programs_ranks_may_use_one_name_for_scratch` and the next two, in `tests/directory/test_private_mode.py`.
On a cluster with no shared folder such a program completes, and one with a barrier, a reduction, a window's fence or a receive in between still stops by name.
