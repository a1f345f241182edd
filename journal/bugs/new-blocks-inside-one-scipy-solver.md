# Blocks inside one SciPy solver cleared each other's callback

Status: fixed

**Found by** an independent tester (a model). With no fault, a job that communicated in the right-hand side of `odeint` or `ode`
completed with wrong values, if two blocks of a worker left the solver at different times.

**Cause.** SciPy keeps the running callback in a thread-local pointer, and clears it on return. Blocks share a thread.

**Fix.** The thread-local variables of those modules are swapped, from the first time that a block gives way while they are set.

**Cost.** One comparison of a few bytes for each such module at a switch.

**Test.** `test_blocks_may_leave_a_scipy_solver_while_others_wait_in_its_callback`.
