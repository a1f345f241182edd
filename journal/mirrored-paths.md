# A program's copy mirrors the user's real paths

A program's bundle has each file once, under its real path, and each link with its own text. The directory `/home/me/case` is
`/ebbtide-rank/job/_/home/me/case` to the ranks. `snapshot/stand_in.py` decides, at each name of a path, between the copy and the
machine's own file. Python jobs, and programs that were submitted earlier, keep `_/_/_/code`.

| option | why it lost |
| --- | --- |
| Replace each link by what it leads to, as before. | 17 of 20 drawn scripts differed from `mpiexec`, and 13 lost a file outside the directory. |
| Put outward targets in a folder of their own, and rewrite links to lead there. | It passed those scripts. But `readlink` and a moved link differ, and the directory's name needs a second fix. |
| Ship the folder above as well. | It may be a home folder. |
| Ship the names above the directory, and stop a job that seeks one. | They change between two tries of one `--submission-id`, and would have to be listed to every depth. |

`$PWD` is now 19 characters longer than the user's, where it used to have 28 in all. Each absolute path costs the tracer up to two
more `lstat` calls. A write to an existing file above the directory reaches the real file, as under `mpiexec`, also in `check`.

An absolute path under `/usr`, `/lib` or `/etc` never leads to a shipped file, or one link to `libm.so.6` would give every process
of the rank the submitter's library.
