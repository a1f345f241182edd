# Appends went wrong with parts, origins, links and locks

Status: fixed

**Found by** an independent tester (a model), who tried [the ledger of appends](../runs-that-append-to-one-file.md) against 0.6.0. All but the second and third came with it, and were never released.

| What showed it | Cause | Fix |
| --- | --- | --- |
| With `--folders each`, a second run replaced `table.rank-1`, and exited with 0. | Every part counted as rewritten. | A part that was appended to gets the rank's own bytes at its end. |
| A rerun on fewer ranks left an old `out.rank-2` among its parts. Another tester found this. | Nothing looked at it. | When a job completes, the older parts of a file that it has replaced go to `.ebbtide-kept`. |
| Jobs that started `--from` one job took each other's rows out, and so did a second fetch of their origin. | They had the origin's mark, and so its ranges. | The copy hands the history on, as `--files-from` does. |
| After an edit had removed an earlier row, a second fetch doubled the job's. | A range beyond the file's end was taken for deleted. | If those bytes lie where no range explains them, nothing is added. Unless the file is just the job's version, that is a clash. |
| `flock table ebbtide run` waited a minute, and exited with 74. | The sync wanted its caller's lock. | It works under a lock that it has inherited or an ancestor holds. Such syncs take turns by an `fcntl` lock. NFS makes one kind of the two, and was not tried. |
| Two runs that unpacked one archive clashed. | `tar` fills a new file, as Fortran does. | Equal files with the same time, from before the submission, are no clash. |
| A table with a hard link outside the folder was a clash. | Any second name ruled an append out. | An append goes into the very file, so such names follow. |
| A folder that a job had removed stayed, and the next `mkdir` failed. | It held `.ebbtide-notes`. | Those go with it, unless an unfinished job needs them. |
| A new log that was made read-only "had changed here". | The sync made it empty and read-only, and could not fill it. | It comes whole. |

**Cost.** Not timed. Only a ledger that has lost a range makes a sync search the file.

**Tests.** `tests/programs/test_appends.py` and `test_returns.py`.
