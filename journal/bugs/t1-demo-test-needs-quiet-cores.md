# The test of the demo's resizes failed now and then

Status: partly fixed

**Found by** CI. An independent tester (a model) made it fail four times of four with other work on its cores.

**Cause.** The test demanded a growth and a shrink of workers within the demo's own 45 s, and the policy owes neither. In traces
on two busy cores the job lost time by sharing, and rightly kept its fixed size. On four cores of its own it shrank, and then rode
out the second swell on the slack that it had earned. Where sharing works well, it changes its claim and keeps its workers.

**Wrong guess.** That the test only needed quiet cores. Run alone on four cores of a busy host, it still failed three times in
five.

**Fix.** The test now holds the demo's job in a lull until it has shrunk, and in a swell until it has grown, so that no speed of
the host decides the outcome. One case demands that of its workers, with `lend=0`; the other, under the defaults, of its claim or
its workers. It passed 22 times of 22 on two to four cores of a busy host.

**Open.** A demo on four cores may still show no growth. The old test is kept unchanged, as an expected failure that may pass.

**Tests.** `tests/cli/test_demo.py`, and `tests/known_issues/test_demo.py`.
