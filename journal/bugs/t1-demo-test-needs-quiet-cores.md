# The test of the demo's resizes failed now and then

Status: partly fixed

**Found by** CI. An independent tester (a model) made it fail four times of four with other work on its cores.

**Cause.** The test demanded a growth and a shrink of workers within the demo's own 45 s, and the policy owes neither. In traces
on two busy cores the job lost time by sharing, and rightly kept its fixed size. On four cores of its own it shrank, and then rode
out the second swell on the slack that it had earned. Where sharing works well, it changes its claim and keeps its workers.

**Wrong guess.** That the test only needed quiet cores. Run alone on four cores of a busy host, it still failed three times in
five.

**Fix.** Both causes are gone from the test, whose assertion stays: under the defaults, the demo's job both gains and loses workers.
The job now has no last iteration, and `make test` runs the test alone. On four cores of its own it passed ten times of ten, within
52 s. Two such jobs on the same four cores kept their size for 150 s.

**What failed.** A test that holds the job in a lull and then in a swell does not need quiet cores, but can demand a change of workers
only with `lend=0`: under a steady lull, seven runs of ten lowered the claim and kept the workers. It stays as a second test.

**Checked by** an independent tester (a model), who found the new test steady, but less strict: its job has 270 s to resize, where the demo's
has about 45. That is why the old demand stays too, as an expected failure.

**Other plans for the demo** were tried, three runs each on four cores: the present one, a third swell, and `lend=0`. All nine grew and shrank, so
nothing showed another plan to be better. In one run of the present plan, the only growth came in the last tenth.

**Open.** Since ranks became processes, the demo's jobs [seldom shrink on four busy cores](../demo.md#the-third-form-beside-mpiexec), so its bill is
above `mpiexec`'s. On real cores the old test passed or failed by chance, so it now asks the same of a simulated job of the demo's shape.
That job shrinks and grows with the usual costs of a start and a move. It keeps its four workers once the demo's clock makes those costs thirty times as large.

**Tests.** The two on real cores are now in `benchmarks/quiet.py`. `tests/cli/test_demo.py` makes their demands in virtual time. The expected failure is in `tests/known_issues/test_demo.py`.
