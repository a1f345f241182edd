# Open files, connections and log handlers lost their settings at a move

Status: fixed

**Found by** an independent tester (a model).

**How it showed.** With `pragma foreign_keys` set in `setup`, deletions stopped cascading after a resize. Row factories, functions, an encoding
or a handler's format went the same way. A file that a step had opened lost its `newline`.

**Cause.** A handle from the build was simply the next build's.

**Fix.** Settings are compared with those at the end of the build, and the changed ones are saved (`handle_settings.py`). SQLite cannot give
functions back, so a connection remembers the calls that set them. Its temporary tables and attached databases go along too.

**Test.** `Connection`, `Reconfigured`, `Wrapped`, `Handler` and `SingleWriter` in `tests/data/ordinary_files.py`.
