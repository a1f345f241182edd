# Some ids, counters and bindings still change at a move

Status: open

**Found by** an independent tester (a model), from what the manual and the journal admit. Each row has been reproduced, and none gives a warning.

| after a move | cause |
| --- | --- |
| An inode number that the rank knows only from a long listing changes. | Only the last 256 listed names are kept, since each costs every capture a `stat`. |
| The CPU clock with the raw id -2 starts again. | Ebbtide's own code reads the kernel's figure by it. |
| `getrusage` counts page faults from zero. | Only its times are carried over. |
| A program that binds itself to its old cores, with a whole `cpu_set_t`, leaves its worker's. | The message library makes the same call, so it is not traced. |
| In plain mode, a socket's credentials have the host's process id. | They are not translated. |
| In plain mode, a robust mutex stays locked when its process ends, so a waiter hangs. | The kernel looks for the host's id in it. |

[The manual](../../docs/limits.md#what-changes-at-a-move) lists more of the kind, which have no test here. Among them are the order of a listing and the numbers of closed files outside the rank's own folders.

**No fix was tried** for these remainders.

**Test.** `tests/known_issues/test_moves.py` has one for each row.
