# `ebbtide.run` drops globals and seeds, and copies a memory map

Status: partly fixed

**Found by** an independent tester (a model). Each of these gave a wrong answer, and nothing was said.

| How it showed | Cause | Fix |
| --- | --- | --- |
| `settings.DT = 5` was dropped if the job imported `settings` in a hook, or read it by `getattr`, `vars`, `eval` or a cached getter. | The survey followed only modules that a variable holds, and only names in the code. | It follows imports, and compares the globals of each of the user's modules that the job can get hold of, named or not. A cached function without arguments has its value as a variable. |
| Blocks wrote to copies of a `numpy.memmap`. An attribute of an array of the user's class came back as its default. | Any pickle that succeeded was trusted. | A writable shared map is refused. The rank checks that objects which pickle themselves have arrived with their public attributes. |
| A seed of `random` from before Ebbtide's import was dropped, and so was `numpy.random.set_state`. | Both looked unseeded. | Python's seeding is undone, which shows whether its key was a user's. The other is refused by name. |

Comparing every global of every loaded module was considered. It makes the caller's own functions and packages count as the job's, so sound scripts would be refused, and each rank would import them all.

**Test.** `tests/job/test_callers_changes.py`.

**Still open.** A change to a value that a cached function keeps for some arguments is dropped: `tests/known_issues/test_run.py`. So are a private attribute that a class's own pickling leaves out,
and an early seed of `random` after which over 12,000 numbers were drawn before Ebbtide's import.
Comparing each cached value with a new call [destroyed a file](run-replayed-cached-calls.md), and was undone. Without such a call nothing shows a change, and carrying every value would give all blocks the caller's generators and scratch names.
A prototype that needs no such call read the entries of the caller's cache, and compared them with those that the block's own calls had made. It caught the changed option.
But it also refused two right scripts, whose caller had used a cached work array, or had a scratch name in a cached dict. It was not kept.
For the same reason a cached value that the caller drew from a global generator is drawn anew in a block, and differs.
