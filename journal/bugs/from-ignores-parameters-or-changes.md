# `--from` still ignored new parameters, and dropped changes to variables

Status: fixed

Nothing is rebuilt or merged any more: see [starting from a state](../starting-from-a-state.md).

**Found by** an independent tester (a model). We then tried 70 kinds of variable with an equal and with a new parameter, and 40 were silently wrong.

**Cause.** Only the plain numbers and strings in a variable were compared, so a parameter in a nested object, a view such as `linspace` makes,
a library's object, bytes or a closure lost to the old value. So did one from which `setup` had worked out a variable. 0.4.0 saved nothing to compare.
Changes were dropped if the job's class was renamed or subclassed, if the new code reached an object by another path, in temporary files and databases,
and in `self.memory`, whose name passed for a memo's.

**Fix.** `job/ranks/origins.py` hashes all that a variable first held. For a source of 0.4.0, the block is built once more with the source's parameters.
`derived.py` finds what hooks work out only once. An instance is matched by its path whatever its class, and a changed object that finds no place is a conflict.

A tester then found jobs that were asked needlessly: with a list of times, a small array from `numpy.empty`, or all parameters in one record.
A variable that differs between equal builds is now taken unless a new parameter flows into it, and a record's fields are followed by their own names.

**What was rejected.** Hashing all that a variable leads to. An object that refers to the job would conflict with every new parameter.

**Cost.** Each build hashes its variables. More jobs are asked to choose with `--variables`.

**Later.** Edited code, a changed environment variable, and a parameter that `setup` gave to compiled code were still ignored. Each save now has
a *recipe* for every variable that hooks set once (`recipes.py`): a hash of the statements that lead to it, and of the values that they read. It also has the
environment's first values. Our first recipes followed the constructor's code too, which would have asked about any edit to a shared record of settings.

A `cached_property`, a memo or a value of `setup` used to stop the job. `reworking.py` runs its assignment in two trial builds, and takes the new value
if the old parameters give exactly the saved one. That costs two more builds of the block.
At first it also ran the assignments that led up to one. An independent tester (a model) found a view cut off from its array, and a new value beside its old
copy in the state. A value that the same hooks use, or that needs another of theirs, now stops the job again.

**Later still.** Testers showed values that `setup` stored through a view or a helper, and variables that it would only now set. `fills.py` follows views,
`out=` and the job's own functions. To take every call as changing its arguments would ask about each array that `setup` prints or saves. Such hashes have
a further byte, and those of 0.5.0 are compared by its rules. `skipped.py` evaluates a statement of `setup`, and the conditions over it, if they have no effects.
At first all arguments of a helper counted for whatever it filled, and statements were evaluated among the restored variables. Of twelve jobs that we then wrote,
five stopped needlessly. Recipes now follow one parameter and one key of a dict, and statements are evaluated in trial builds.

They also showed needless stops. `printed.py` follows each use of a differing value, and passes it if all end in the log. A process id in an environment
variable is no difference, and nor is a local that has the name of another function's.

A new tester (a model) then broke each of these: with a dict's key that `setdefault` or a closure made from another, a record that was read whole beside a
printed value, a log in a file, and a variable that a callback had cleared. Each rule now gives up in such a case. Fills that were matched by name stopped
sound jobs, so trial builds must now show a difference.

A later tester (a model) turned two refusals into wrong answers. One entry of a dict changed another, by a call, a view or a common generator; only an entry
with no call and no index is now left out. And a helper's second call, in an `assert` or with `**`, went unseen; calls in conditions are now followed, and
a parameter's name always counts. The cases are in `test_a_new_value_that_setup_stores_through_a_view_or_a_call_is_a_conflict`, but for the one with `**`.
Another tester (a model) found that this stopped jobs over `max(1, steps // 2)`, so a few pure built-ins are no such call, and that a fill in a condition is still missed.
Adding conditions to `fills.py` left a `while` wrong and made an `if` fail the restore, so it was dropped.

**Left.** An argument that a helper fills in a condition. Values that reach a fill by `*` or `**`, and a view that a helper returns are not followed; no fix was tried. A library's function is not taken to change its arguments, but for a few of NumPy's and ctypes's. A statement that needs locals, a loop or the state is not evaluated.
A stale value that the steps can read still stops the job, even if the answer ignores it. No rule can pass the two cases that a tester gave: a list whose
first item names the step count, and an environment variable that begins at it. With `notes` for `notes[1:]` in `result`, the same checkpoint gives a wrong answer.
0.4.0 saved no recipes, so only numbers that can be worked out again are compared. `setup` cannot be run for the rest, since it communicates and writes.
`tests/known_issues/test_upgrade.py` shows what is left.

**Test.** `tests/ranks/test_origins.py`, and `test_a_new_seed_is_a_conflict_for_a_job_that_starts_from_one`.

An independent tester (a model) found two more, at which no fix was tried. A variable that both `cache` and `setup` set silently keeps its old value.
A new parameter that turns on `self.began = time.time()` in `setup` stops the job, which went on before skipped assignments were looked for.
A third lead, a parameter that passes through a dataclass, was no bug: its sum of 176 is four steps with the old value and six with the new.
