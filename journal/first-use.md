# A first use, from the docs alone

## The trial

A model that had read none of the source installed Ebbtide, ported a solver and operated a cluster, with only `docs/` and
`--help`. It is one model's trial, not a study of users: it reads every page first, which a person seldom does. The host's
load average was 80 to 120 on 32 cores, so no timing here means anything.

- **Installing.** From a wheel and from a `git+file://` URL, each into a fresh environment. `ebbtide demo` ran to its end
  from both, on 4 and on 2 cores.
- **The solver.** A 3-D wave equation in mpi4py, on slabs, with wave speeds from a helper module and a sparse LU
  factorisation for a compact difference along one axis. In the port the speeds are the constant, the factorisation is the
  cache, and the energy is emitted. The port ran at the first try. With 12 blocks, in one process and on the cluster, its
  field equalled that of 3 MPI ranks bit for bit.
- **A planted global,** a clock kept in a module's dict, was named at block 3, iteration 1.
- **Operating.** A cluster file with a byte order mark and CRLF; two controllers; a job that was pinned, scaled, drained,
  suspended and resumed, and that ran through a rolling restart, with no rollback. The lines of `cost` added up to the 21
  machine-minutes billed as a table, as CSV and as JSON. The audit of the whole trial found no broken promise.
- **Mistakes.** 20 faulty cluster files were all refused. Of 27 respellings of the job file and 44 of an exported workload,
  none was misread: 51 gave the same result, and 20 were refused with the key or the place. Mistakes in the job's own
  code fared worse.

## Stumbles

The worst were silent, and `check` passed them: it compares two runs, and both runs made the same mistake.

| what was done | what happened | now |
| --- | --- | --- |
| `step` returned the new state | A dict is true, so the job "completed" after one iteration with a wrong answer | `step` must return a flag or `None` |
| `state = {...}` in `step` | The swap of time levels was lost | `check` warns, with the line |
| the hook was spelt `results` | No complaint | `check` warns |
| `block.rank` | "'Fiber' object has no attribute 'rank'" | The error lists what a block has |
| any exception | The traceback named a temporary copy of the file, or a path deep in a machine's disk | It names the author's file |
| a job failed | `list` and the page gave "block 1 failed in iteration 0:" and no cause | The cause follows |
| `-p N=3` for `n` | Python's bare complaint | It lists the class's parameters |
| `wave:Wave`, without `.py` | Python has a `wave` module, so the bundler crawled the standard library and failed on one of its test files | Refused, with the right spelling |
| `check` on a job that prints | Every line came twice | The moved run is silent |
| `up --replicated` with no etcd | The directory was left replicated, so a plain `up` failed too | The servers are looked for before anything is written |
| a cap of 6 machines | `up` said "up to 64" | It asks the controller |
| a floor of one spare | The page showed no spare: the floor is five free slots on two machines as much as one empty machine | The docs and `pool` say slots |
| `submit --wait` on a 3-D result | The array scrolled the log away | A long result is left to `result` |
| `result --outputs --save o.npz` | Refused, though a series is what one wants to plot | An array for each column |
| `client.submit(Wave, {"steps": np.int64(5)})` | "must be text in quotes, not `ABCMeta`", and NumPy numbers were refused | Both work |
| `client.wait(job)` for `job.id` | A `TypeError` from `urllib` | It says so |
| `cost --since 5m` | The whole hour, without a word | A remark |
| `explain` after a pin, new limits and a scale | They folded into "pinned at 8 workers (x4)"; the span of a repeat was its age | Different requests are all shown |
| `limits --max-workers` below the fixed size | An inequality with three bare numbers | It names them, and points to `scale` |
| `--report s.json` with two policies | Two other files were written, unnamed | Each is named |
| a backslash in a job file; a parameter outside `[params]` | Errors that did not give the fix | They do |
| `ebbtide stop`, `ebbtide run`, `dashboard --json` | No hint; no such option | A hint; added |

Running the manual's listings in tests found two more, both in the simulated cloud's page. Its cluster file was refused by
the loader, and its example of a fault picked a machine from a listing that lags, so it could find none.

## Choices

- **An error for `step`, a warning for the other two.** No sound job needs to return a dict or a float, and the cost of
  guessing is a wrong answer. But `state = state["u"]` and a helper called `results` can be meant, so they only warn.
  The rule broke two of the engine's own tests, whose one-line steps returned whatever their last call did.
- **The assignment is found in the source, not at run time.** The first idea was to warn when no state changes. The
  trial's own slip would have passed: it updated one array in place and lost only the swap.
- **`block.rank` is not an alias.** One name for a thing is enough, and the message is written when the error is reported,
  since a `__getattr__` would be on the path of every attribute.
- **A `float32` parameter is still refused.** It would arrive as a `float`, and the job would compute other bits than it
  does in one process.

## Left as it was

- Files of settings in UTF-16 or a Windows code page are refused, with the fix. TOML requires UTF-8.
- The page's "against fixed size" read 131% more for this trial of tiny jobs, spares and drains. The estimate leaves out
  boots, as the page says, so it flatters fixed sizes when jobs last only a few boots.
- A rolling restart lost two lines that the job printed just before it. The API's limits say that it may.
