# The page, list and status said false things

Status: fixed

**Found by** an independent tester (a model), in a browser: fourteen cases.

**Cause.** The page kept old figures without saying so, and worked out times and savings differently from the commands. It kept
one log while a name passed to a newer job, and searched ended jobs again only when the number of unfinished ones changed. All
time that no finished iteration explained was put down to starting.

**Fix.** Old figures are greyed and dated, and times, savings and lateness come from the controller's one record. The log starts
afresh when the job behind a name or an id changes. A job that leaves the unfinished ones starts a search. Lateness names an
iteration that has not ended.

**Tests.** `tests/web`, `tests/cli/test_lateness.py` and `tests/autoscale/test_lateness.py`.
