# A Python whose `lib` is a link went without it

Status: fixed

**Found by** an independent tester (a model), who tried to break [the fix that ships only a Python's own folders](environment-is-shipped-wrongly.md). With `lib -> lib64`, a job on a host that lacked the prefix imported from the system's standard library, with no word. No release had this.

**Cause.** The fix dropped each of those folders that was a link.

**Fix.** The link goes, and so does its folder if that lies within the prefix.

**Test.** `test_a_pythons_folder_that_is_a_link_goes_as_one` in `tests/live/test_environments.py`.
