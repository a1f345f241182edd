# The reaper ignores SIGTERM now and then

Status: fixed

**Found by** a run of the suite, in which a test waited for ever for a reaper to end. Its log showed that one of its two sweeps had gone on.

**Cause.** In Python 3.11, `asyncio.wait_for` swallows a cancellation that comes just as its call ends, and a service is cancelled only once.

**Fix.** All code uses `asyncio.timeout`, and the linter forbids the other.

**Test.** `tests/cloud/test_reaper_stops.py`.

**Cost.** It was not measured, beyond any figures above.
