# Hard links to a symbolic link parted at a move

Status: fixed

**Found by** seeds 156 and 169 of `tests/data/test_drawn_operations.py`. Renaming one name of a symbolic link over its other name does nothing.
After a move or a resume it removed the first name.

**Cause.** Only regular files were grouped by inode, both in the working directory and in `TMPDIR`. Each name came back as a link of its own.

**Fix.** Symbolic links are grouped and joined too.

**Test.** `test_two_names_of_a_symbolic_link_stay_one_file` in `tests/data/test_files_of_all_blocks.py`.
