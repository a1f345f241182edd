# Starting new processes from something other than an image

**Partly superseded:** [`ebbtide.run` takes a class](run-takes-a-class.md), and [no job goes on from a checkpoint of 0.5.0](bugs/job-of-0-5-0-resumes-with-its-error.md).

An image needs no knowledge of the job. But `--from`, `ebbtide.run`, `state_only` and the checkpoints of earlier releases all start new processes. Release 0.5.0 rebuilt and merged
variables for them, and that caused many of its silent wrong answers. Now each takes a short, stated list of things, and refuses what it sees beyond that.

## `--from`

No check is both cheap and sound. A prototype hashed `self`, the globals, the cache and the global generators after the build and at the end, in a median of 7 ms a block.
Of 120 jobs, 68 went wrong from `state` alone, and it named all 68. It also named 42 of the 52 harmless ones, mostly for counters, and it missed C's `rand`, `decimal`'s context and a pandas option.
So `rank/variables.py` refuses by name, `--variables new` overrides it, and the command always says that only states and files are taken. The check must not grow, since that was the road to 0.5.0's guessing.

The names are worked out at each checkpoint, so a fingerprint never calls the user's own `__getstate__` or `__reduce__`: the answer would depend on when checkpoints fell. Once anything has changed, no more are taken.

## `ebbtide.run`

Each rank repeats the import and the constructor, and gets what the caller has changed. That has [its own entry](running-a-job-object.md).

## Checkpoints of earlier releases

Restoring 0.5.0's variables in full needs most of its 22,000 lines. But its pickles mark what had changed. A prototype of 99 lines restored plain attributes, globals, arrays and NumPy's generator: of 120 jobs
it resumed 38, refused 82, and got none wrong. `rank/older_variables.py` does the same, and imports nothing that the pickles name. Anything else repeats from `setup`, and so does any job of 0.4.0 or before,
whose formats leave variables out without a trace.

## As built for 0.6.0: starting from another job

```text
ebbtide submit mended.py:Solve -p tolerance=1e-9 --from JOB
```

New processes get the other job's newest saved states, iteration number and files, in place of `setup`, and nothing else. The new job must have as many
blocks. It gets a copy, so you may delete the other.

- **Parameters** are kept unless you set them, or the new class does not take them. `constant` and `cache` are called afresh.
- **[Variables](../docs/jobs.md#values-and-variables)** are not taken. If the other job had changed attributes, globals or its cache, the new one fails and names them. If
  the states are enough, give `--variables new`. A job that 0.5.0 or earlier saved always needs it. As with any restart file, what an installed package has kept is neither taken nor noticed.
- **Files** are as they were before `result` ran, and take the place of shipped files. They are there before the constructor runs, and nothing is merged.
  So open a file with `"a"` to go on in it: `"w"` empties it. The same holds when a `state_only` job is restored.
  If the other job was stopped, a file lacks what a library still held in its buffer, as after a kill. So close gzip and Fortran files in each step.
- **If the other job had taken its last step,** the new one only computes the result, unless the other completed with different
  parameters. `--keep-iterating` and `--result-only` override that.
