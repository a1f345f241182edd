# Saving outputs held them all in memory, and some names could not be used

Status: fixed

**Found by** independent testers (models).

**Causes and fixes.** Only arrays in C order were left in the store until they were written; every large part is now read again
when its turn comes. aiohttp's default pattern for a part of a path leaves out braces. A job that was recalled from the archive
was always looked up there by name.

**Cost.** Emitted bytes, text and lists are fetched twice by `--outputs --save`.

**Tests.** `tests/data/test_saving_outputs.py` and `tests/job/test_params.py`.
