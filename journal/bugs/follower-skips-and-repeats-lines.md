# `logs --follow` skipped lines, and repeated others

Status: fixed

**Found by** a model's check of the promises under load and faults. Three of 14 followers of one job had iteration 203 after 215, and gaps marked "until the next save". The record was lost.

**Cause.** A follower knew only of saves. After a rollback to a fast copy it went back to the save. It then repeated lines that the job had not, or called them missing.
It did the same if the store could not be read just then. And it gave up on any gap after 30 s, and never printed those lines, though a job with copies saves only every few minutes.

**Fix.** A follower reads fast copies too, and follows a new attempt only once it knows where that began. A gap is skipped only if the job has ended or cannot be saved.
The price is that a rank with a gap shows nothing while the store is down, or until a long step ends. Printing the missing lines late would have kept it live, but out of order.

**Test.** `tests/cli/test_following.py`. Of 1,500 drawn jobs, the old reader marked gaps in 1,499, and in 725 went back to where no attempt began.
It never went back without a mark, so a step back with no mark, if that is what the check saw, was not reproduced.

**What failed.** The first version remembered the copy that the page had named, and not the later one that it had read. Five seeds then lost that copy unnoticed.
