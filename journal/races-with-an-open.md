# Races with an open

The tracer looks at a name, tells the watcher, and only then lets the call run. An open with `O_TRUNC` that has found its name missing was told as a plain `Create`.
But another rank can put a file there meanwhile, and the open then empties it. Two things relied on that never happening.

## The stop for blocks that write one name

The corpus's `file_emptied_by_c` once completed with no `--folders`, on a cluster with a shared folder. Each of its three blocks opens `history` with `"w"`, and later one appends.
Making a file did not count as writing it, so the job stopped only if two blocks found the file there.

Our first guess was that this is harmless, since the file is empty then. We forced the race on a real cluster, by holding each such open for some seconds.

| job | before | now |
| --- | --- | --- |
| `file_emptied_by_c` | It completed, and left all that plain processes do. | It stops by name. |
| Two blocks each open `history` with `"w"`, append their number, and read the file. | It completed, and both read `1`. Block 0's line was gone. | It stops by name. With `--folders each` they read `0` and `1`. |

So the guess held for that job alone. The second result is one that `mpiexec` can give too, but such a job was right in 0.5.0, and the manual promises a stop.
With two blocks it needed no race to pass: one made the file, one emptied it, and both appended.

| option | outcome |
| --- | --- |
| Let the first block make the file, and count the others as emptying it | The first to be told need not be the first to run. |
| Only check again after the call | It finds lost bytes, but whether a job stops still depends on timing. |
| **Count every open that would empty the file as a write, and check again after it** | Chosen. Two blocks that open one name with `"w"` stop in any order. |

The second check finds an append that has come between the first and the call. The job then stops just after the loss, and resumes from its checkpoint.
A job now also stops if one block makes an empty file with `"w"` and another overwrites it, as it did if the file had been shipped.
If the file appeared between the tracer's two looks at the name, the open was not told at all. It is now.

The stop still lets all blocks append to one log, and lets a block remove what only another has written. Those behave as under `mpiexec`.

## The undo journal

A file that is renamed or linked was held by a hard link, which a copy replaced once the call had returned. An open of the new name that was already under way could empty the file before that copy.
If a checkpoint was being stored just then, it held the file empty, and nothing said so. A rollback would have given the job an empty file under the old name.
We saw this only by forcing it, and it needs a program whose ranks or threads race for a name.

The copy is now made before the call. It was made whether the call succeeded or failed, so this adds no work.
Both files of a `RENAME_EXCHANGE` are copied so. A file that is replaced still needs only its link.
