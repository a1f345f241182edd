# Parameters changed type on their way to a cluster

Status: fixed

**Found by** an independent tester (a model), and from a public report. `{0: 1.5}` arrived with text keys, a tuple as a list,
bytes as base64, and `numpy.float64` as `float`, which changes a float32 solver's arithmetic. Jobs completed with wrong answers,
and `check` passed.

**Cause.** Parameters made a round trip through JSON, and only types that the encoder did not know were refused.

**Fix.** A parameter that JSON would change also travels in the format of a job's values (`JobSpec.exact_params`). What that
format refuses, such as a set, a date or an enum, is refused by name. Refusing all that JSON changes was simpler, but would have
stopped jobs that pass a tuple as a shape, which were right. Pickle would have carried everything, but `--from` reads another
job's parameters on the user's computer, which must not run code from the cluster.

**What failed.** A tester found that a job of 0.4.0 no longer had "the same parameters" as the command that made it, and that the
exact form counted towards the limit on size. Both are mended.

**Test.** `tests/job/test_params.py`.
