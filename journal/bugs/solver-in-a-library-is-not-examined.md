# A program whose MPI lay behind a library was not examined

Status: fixed

**Found by** an independent tester (a model). The submission of OpenFOAM's `interFoam` named none of the libraries that every machine needs.

**Cause.** An unshipped program was taken for a shell's tool unless its own bytes named MPI.

**Fix.** The libraries that `ldd` lists decide. Those that belong neither to the system nor to MPI are searched for spawning and GPUs too.

**Cost.** It was not measured.

**Test.** `test_a_solver_that_lies_in_a_library_is_examined`.
