# One `list` on an incomplete store lost every archived job

Status: fixed

**Found by** independent testers (models): with the checkpoints still being copied back, and with a web page at the S3 endpoint.

**Cause.** A missing page counted as damage, the rebuild took what `jobs/` listed at that moment, and nothing looked again.

**Fix.** Without [the mark](../store-marks.md) the store is down. With it, a rebuild records how many jobs it did not find, warns,
and searches again at each takeover and every 5 s to 10 min. A lost `archive/root` is [mended or named](w19-flipped-bit-in-a-record.md).
A 0.2.0 log that is away when its job is archived is kept, and read later.

**Cost.** An empty S3 listing takes a second request, of up to 1,000 keys.

**Test.** `tests/control/test_lost_catalogue.py`, `test_stores_that_are_not_there_yet_are_waited_for`, `tests/store/test_marks.py`.

**Submission ids.** While jobs are missing, an id that is remembered as used is refused. At first that was for 7 days, so an older one ran again.
Ids that users chose now stay until `max_keys` needs their room, at one small record each.
We first meant to keep the old root too, but the jobs' own
objects hold all that it does.

An id that `max_keys` had pushed out still ran again. The records now say whether every chosen id is remembered, which does not hold after that, an upgrade or an accepted loss.
If not, every id that a user chose is refused while jobs are missing. Submissions without one go on.
