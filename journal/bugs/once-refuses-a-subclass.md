# `once` failed a job that kept a subclass of a compiled class, or a regular expression

Status: fixed

**Found by** an independent tester (a model). `ebbtide.once(self.table, 5)` failed the job if `self` held a `random.Random` with its own `random`, or a `KDTree` with its own `query`. Both work with 0.6.0.
A value of `re.compile` failed it too, also with 0.6.0.

**Cause.** Since [fingerprints stopped running the job's code](checkpoint-runs-the-jobs-code.md), any override made such an object unreadable, because its pickling might call it. A pattern is pickled only through `copyreg`.

**Fix.** The object is pickled under a profile function, which raises before the first line of any of those overrides. So it is unreadable only if its pickling does need one, as with `getstate`.
A list of the names that pickling calls would be a guess for each package. The object stays unreadable if an override is no plain function, or while the job runs a profiler. A pattern is read by its text and flags.

**Cost.** Only such objects take the new way. It was not measured.

**Test.** `test_an_override_that_pickling_does_not_call_leaves_a_compiled_class_readable` and `test_a_regular_expression_is_read` in `tests/job/test_fingerprints.py`.
