# Saves rest on a damaged library, and the scrub skips some of what they need

Status: fixed

**Found by** independent testers (models). A job was confirmed as saved on a pack of libraries that had lost a chunk and its parity. Once its library had been upgraded, it began again from `setup`.
The scrub left lost copies of running jobs' data, of piped input, and of the entries that keep a job's libraries. One unreadable copy ended a job's whole scrub.

**Causes.** A job trusted another's check of a pack for an hour. The scrub went by a list that lacked those objects, and took any error of a read for an outage.

**Fix.** Every job reads a pack before it relies on it, and stores its own if that is beyond repair. The scrub covers those objects, and counts an unreadable copy as damaged while the store answers.
A pack's index is still left out, since no checkpoint needs it.

**Cost.** Each job's first checkpoint reads its libraries with their parity, which is 137 MiB for a Python job. [That is slow on a busy Garage](first-checkpoint-is-slow.md).
A check in the background would not have been done when a short job is suspended.

**Tests.** `test_a_new_job_never_relies_on_a_copy_that_is_spoilt_since_it_was_checked` and the next in `tests/store/test_mapped_files.py`, and the last
of `tests/control/test_scrubbing.py` and of `tests/faults/test_lost_folders_and_copies.py`.
