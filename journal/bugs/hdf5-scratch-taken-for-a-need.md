# An HDF5 scratch file of one name was taken for a need

Status: fixed

**Found by** a model that checked the manual's promises. Two blocks each wrote and read `mesh.h5`. The job went on in shared mode, where both read one block's mesh, as under `mpiexec`. Release 0.5.0 kept them apart.

**Cause.** To write a file anew, HDF5 first opens any old one, then locks the new one, and writes it with holes. Each of the three is also what a rank does that shares a file, so the calls cannot tell.

**Fix.** h5py announces the mode `"w"` to the tracer, as `glob` announces its pattern. Until the rank's next message, those calls then count for nothing. The manual says that other callers of HDF5 still count as needing the file.

**Test.** `tests/data/test_like_mpiexec.py::test_blocks_may_use_one_name_for_scratch`
