# `ebbtide.run` drops globals and seeds, and copies a memory map

Status: partly fixed

**Found by** an independent tester (a model). Each of these gave a wrong answer, and nothing was said.

| How it showed | Cause | Fix |
| --- | --- | --- |
| `settings.DT = 5` was dropped if the job imported `settings` in a hook, or read it by `getattr`, `vars`, `eval` or a cached getter. | The survey followed only modules that a variable holds, and only names in the code. | It follows imports, and compares the globals of each of the user's modules that the job can get hold of, named or not. Each value that a cached function holds for plain arguments is a variable. `gc.get_referents` shows the keys. |
| Blocks wrote to copies of a `numpy.memmap`. An attribute of an array of the user's class came back as its default. | Any pickle that succeeded was trusted. | A writable shared map is refused. The rank checks that objects which pickle themselves have arrived with their public attributes. |
| A seed of `random` from before Ebbtide's import was dropped, and so was `numpy.random.set_state`. | Both looked unseeded. | Python's seeding is undone, which shows whether its key was a user's. The other is refused by name. |

Comparing every global of every loaded module was considered. It makes the caller's own functions and packages count as the job's, so sound scripts would be refused, and each rank would import them all.

**Test.** `tests/job/test_callers_changes.py`.

**Still open.** A private attribute that a class's own pickling leaves out is dropped: `tests/known_issues/test_run.py`. Carrying `_fd` or `_is_open` would break the classes that leave them out on purpose.
So are a change within a cache of over 64 entries, or for arguments that are not plain, and an early seed of `random` after which over 12,000 numbers were drawn before Ebbtide's import.
