# Three kinds of change to an open file were never saved

Status: fixed

**Found by** an independent tester (a model), the last by reading. Each time the job completed, and returned older contents.

| the program | cause | fix |
| --- | --- | --- |
| Publishes its open draft by `ln` and `rm`, and rewrites it by `> /dev/fd/3` at the same length. | The kernel shows such a file as deleted, so the path stayed in /proc, where nothing is watched. The truncation went unheard, and the write passed for an append. | A call whose path ends at the descriptor of a removed file is told of as a call on that descriptor (`file_calls._on_removed`). That covers `truncate`, `chmod` and `futimens`. If the rank knows no other name, as with a shipped twin, the journal goes by the inode, now for attributes too. |
| Maps a file from `O_TMPFILE`, is moved, links the file, and stores into the map after one more checkpoint. | A restore noted writable maps only of files with names, so no map was looked at again. | It also notes those of files that may yet get a name. |
| Overwrites through an `O_APPEND` descriptor, by `pwritev2` with `RWF_NOAPPEND`. | The call was journalled as an append. | The call's options override the descriptor's flags. |

**Cost.** One match of a pattern for each call that names a path. A `pwrite` and a `chmod` without namespaces took 285 to 326 microseconds before, and 238 to 310 after (three runs each, at a load of 55 on 32 cores).
With tests on the same cores they took 364 to 483 against 534 to 675.

**Tests.** In `tests/snapshot/test_file_events.py`: `test_a_file_that_has_lost_its_first_name_is_told_of_when_it_is_changed_through_a_descriptor` and the two after it, and the table of calls.
`test_a_mode_that_is_set_through_a_removed_name_is_saved_under_the_other` is in `tests/directory/test_own_tree.py`.
