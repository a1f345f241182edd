# All jobs had the same process ids and MPI job id

Status: fixed

**Found by** two independent testers (models). Two jobs that kept `/scratch/work.$$` used one file. Two that only read one input through
MPI-IO split its records, or ended each other. A lone reader failed at a rollback, or without a shared folder, over a lock file.

**Cause.** A rank's ids depended only on its number, and Open MPI's job id was always 1. Its component `lockedfile` also makes two files beside
each file that it opens, and names one of them by those ids.

**Fix.** A rank's share of the ids, its first id and the MPI job id are drawn from the job's full id. Two jobs' first ranks now agree once in
4 million, or once in `kernel.pid_max` before Linux 6.14, as two hosts' processes do. Shares that never overlap would need the controller.
`file_pointers.c` makes no file until a program uses the shared pointer, and then one with a random name.

The runs of `ebbtide check` still all have one job id, so that they can be compared.

**Cost.** It was not measured.

**Test.** `tests/programs/test_own_ids.py`, and `test_a_file_gets_nothing_beside_it_unless_its_shared_pointer_is_in_use`.
