# A rebuild's version of a renamed file was fetched

Status: fixed

**Found by** seed 181 of `tests/data/test_drawn_operations.py`, which fetched an extra, empty `e.seat-0`.

**Cause.** A step had renamed a file that the build holds open. When the block came back to a worker, the new build's file was renamed likewise. That worker
remembered that a hook had once written the name, so it took the build's file for a departed block's work, and set it aside to be stored.

**Fix.** A file that got its name in that way is not set aside.

**Not shown.** Seed 156 once fetched stale contents for a file that the job had emptied. A version that is set aside does that, since a fetch prefers it to an
empty one. But no rerun showed it, before or after the fix, so its cause may be another. An [emptied version now counts](stale-version-of-a-file-wins.md),
and six more runs of that seed were right.

**Test.** `test_a_rebuilds_version_of_a_renamed_file_is_not_fetched` in `tests/data/test_files_of_all_blocks.py`.
