# Cursors, readers, extension objects and modules loaded by path started again after a move

Status: fixed

**Found by** independent testers (models). Rows repeated, and globals went back to their first values, with no warning.

**Cause.** An object that could not be saved counted as unchanged if its visible parts were. A module counted as the user's only by its name.

**Fix.** Such an object is kept only if it is known to be stateless, and is otherwise [lost](../replays.md). So are a cursor with pending
rows, until its next `execute`, and a pipe or queue with data to read. Pointers in the job's own extension objects are followed. A module
that no import would find is the block's, and a function from `exec` carries the globals that it uses. A `defaultdict` carries its factory.
A set that is hashed by address keeps its order, as a subclass of `set`.

**Cost.** A job that keeps an opaque but harmless object, such as an FFTW plan, starts again once and loses its elasticity, unless it makes that
under `lru_cache`.

**What failed.** At first an open `.npz`, a `frompyfunc`, a match and a finished child process counted as lost, which a tester found.

**Test.** `test_a_habit_moves` and `test_a_habit_that_cannot_move_is_reported_as_a_loss` in `tests/ranks/test_generated.py`.
