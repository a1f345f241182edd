# A rank that was saved while the loader had a library open cannot be restored after an upgrade

Status: open

**Found by** `tests/upgrade/test_saved_ranks.py`, in one of four cases on a loaded host. A script that ran `sleep 0.2` in a loop was suspended just as the
loader of one `sleep` held a descriptor of Ebbtide's preloaded library. The upgrade removed that file, and the job failed by name at every resumption.

**Cause.** A mapped library is stored with the checkpoint, but a file that is open for reading must be on the host, even if it is that same library.

**Rule.** If a process of the rank runs a stored file's code, a descriptor that reads the same path and bytes is restored from the stored file.

| option | verdict |
| --- | --- |
| Store every open ELF file at the save | It does nothing for the images that released versions have made. |
| Let any stored file stand in for an input | A data file that is both mapped and open would no longer stop the job when it has changed. |
| **Point the descriptor at the stored code when the head is read** | Chosen. The format is the same, nothing more is stored, and old images gain too. |

**Limit.** A library that is open and that no process of the rank has mapped yet is still an input, as is a Python module that is being read. If an upgrade
changes it, the job stops and names the file, and goes on once the file is back.

**Open again.** An independent tester (a model) noted the limit above, and we reproduced it with a module that is open. To store such files with the rank, as mapped libraries are, would mend it. The expected failure is in `tests/known_issues/test_refused_jobs.py`.
