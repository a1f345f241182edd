# An HDF5 input with a plugin's compression could not be submitted

Status: fixed

**Found by** an independent tester (a model), with zstd from `hdf5plugin`. `check` passed, and `submit` died of a bare `OSError`.

**Cause.** The job imports the plugin in a child process, and the client reads the input in its own.

**Fix.** After a failed read the client imports `hdf5plugin`, if that is installed. A second failure names the file.

**Test.** `test_an_input_whose_filter_is_unknown_is_tried_with_hdf5plugin_and_then_refused_by_name`.
