# The test of the demo's resizes failed beside other tests

Status: fixed

**Found by** CI. An independent tester (a model) made it fail four times of four with other work on its cores.

**Cause.** The test is at fault, not the policy. With four workers on two busy cores, the job tried sharing, lost time to waits
for cores, and rightly went back to its fixed size for good. The test demands a growth and a shrink, which pay only on the four
real cores that the demo is sized for.

**Fix.** `make test` runs it alone, after the others. Its workload and assertion are unchanged.
