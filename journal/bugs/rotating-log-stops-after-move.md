# A rotating log handler that `setup` added wrote nothing after a move or resume

Status: fixed

**Found by** an independent tester (a model).

**How it showed.** The log had 56 of 400 lines. 0.4.0 got it wrong too.

**Cause.** Only the two plainest classes of handler were made again, and any other was dropped.

**Fix.** Handlers, formatters and filters of any class are saved by their attributes, and a handler goes on in its file. One from
the build with `delay=True` no longer empties its file after a move. If an attribute cannot be saved, its use starts the job again.

**Test.** "log handlers" in `tests/data/test_drawn_files.py`.
