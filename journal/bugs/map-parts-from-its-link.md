# A memory map parted from its file at a move, if only a hard link of the build's still named it

Status: fixed

**Found by** the generator of file operations, with seed 157.

**Cause.** The rebuild's file is renamed to the name that the block's file has. `rename` does nothing if both are links to one file, so that name
did not count as open, and was replaced.

**Fix.** The other link is removed first.

**Test.** `test_a_map_stays_the_file_that_its_last_hard_link_names`.
