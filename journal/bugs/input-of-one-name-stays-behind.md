# A file that several blocks wrote under one name stayed behind, so a program that read it failed

Status: fixed

**Found by** an independent tester (a model).

**Cause.** A file went only with the last of its users to leave, so that no line of a shared log would be fetched twice.

**Fix.** That rule now holds only for files that blocks append to. Of any other, each block that leaves takes a copy. A program is taken
to append if the file has grown with each of its writes. A file whose writer was not seen at all counts as every block's.

**Test.** `test_a_file_that_all_blocks_write_under_one_name_goes_with_each`, in `tests/data/test_travelling_files.py`.
