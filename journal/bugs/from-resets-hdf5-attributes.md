# `--from` reset the attributes of an HDF5 file with more room

Status: fixed

**Found by** an independent tester (a model). With more steps, a count of rows in an attribute began again, so rows were overwritten.

**Cause.** The code that fills a larger file with the other job's arrays compared only the names of attributes.

**Fix.** An attribute that differs is taken if the new build left it at zero, as an array's cells are. Otherwise the job stops and asks.

**Cost.** It also asked about an attribute that only records a changed parameter, until files were [merged](from-and-files-that-builds-fill.md).

**Test.** `tests/data/test_files_from_another_job.py::test_an_attribute_that_the_steps_changed_in_a_larger_file_is_taken`.
