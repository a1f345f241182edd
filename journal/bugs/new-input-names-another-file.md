# An Input read another file than its path named

Status: fixed

**Found by** an independent tester (a model): after `os.chdir`, or through `link/..`, a job completed on the wrong input.

**Cause.** A relative path was always taken from the job's folder, and paths were compared as text.

**Fix.** A path is taken from the working directory of the moment. Two files that would get one name are refused at submission.

**Test.** `tests/data/test_inputs_anywhere.py::test_a_path_is_never_taken_for_another_file`.
