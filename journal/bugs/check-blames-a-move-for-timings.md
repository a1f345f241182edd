# `check` blames a move for a program's timing line

Status: open

**Found by** an independent tester (a model), with OpenFOAM in one check of three and GROMACS in one of one. `check` said that moving had changed the output, and showed a line with an elapsed time.

**Cause.** A line is left out only if that very line differs between two undisturbed runs. A coarse time can agree in both.

**No fix was tried.** A number could be left out if it varies in any line with the same words. That would also hide an answer that is printed like a time.

**Test.** `tests/known_issues/test_clients.py`.
