# An input of padded records was refused as changed

Status: fixed

**Found by** an independent tester (a model), with an HDF5 table of C structs. `submit` said that it had changed during the upload, or took a repeat for another job.

**Cause.** `read_box` copied into `numpy.empty`, and NumPy copies records field by field. The padding was whatever the heap held.

**Fix.** It copies into zeros.

**Test.** `test_the_padding_of_records_does_not_pass_for_a_change`.
