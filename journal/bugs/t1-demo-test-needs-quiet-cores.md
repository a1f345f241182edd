# The test of the demo's resizes failed now and then

Status: fixed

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

**Then it came back.** Once ranks were processes, the demo's three jobs [seldom shrank](../demo.md#the-third-form-beside-mpiexec), and its bill was above `mpiexec`'s.
A start and a move take real time, which the demo's clock made thirty times as dear, and a job with one rank a core earns at most a tenth of a second of slack in each second.

**Rule.** The demo's job [has spare ranks, on machines of two cores](../demo-that-saves.md), so it runs ahead in its first lull and pays for its moves. A job that shares keeps its workers,
so the demand is now that machines go and come back. The cost: there is one job where there were three, and on two or three CPUs there is one machine, which cannot go.

**Tests.** `tests/cli/test_demo.py` makes that demand of a simulated job of the demo's shape, with starts and moves as dear as the demo's clock makes them.
`benchmarks/quiet.py` makes it of the real demo, with the bill and the deadline.
