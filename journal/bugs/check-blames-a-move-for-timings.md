# `check` blames a move for a program's timing line

Status: fixed

**Found by** an independent tester (a model), with OpenFOAM in one check of three and GROMACS in one of one. `check` said that moving had changed the output, and showed a line with an elapsed time.

**Cause.** A line is left out only if that very line differs between two undisturbed runs. A coarse time can agree in both.

**Fix.** A number is also left out if it varies, between undisturbed runs, at the same place in any line with the same words. Other numbers in such a line are still compared, and so are lines with no words.
While a difference is left, the program runs undisturbed up to twice more, for a time that is printed only once.

**Cost.** A check that fails takes five runs, not three. All that is left out is listed.

**Test.** `tests/programs/test_check_timings.py`.
