# `ebbtide.run` drops globals and seeds, and copies a memory map

Status: fixed

**Found by** an independent tester (a model). Each of these gave a wrong answer, and nothing was said.

| How it showed | Cause | Fix |
| --- | --- | --- |
| `settings.DT = 5` was dropped if the job imported `settings` in a hook, or read it by `getattr`, `vars`, `eval` or a cached getter. | The survey followed only modules that a variable holds, and only names in the code. | It follows imports, and compares the globals of each of the user's modules that the job can get hold of, named or not. A cached function without arguments has its value as a variable. |
| Blocks wrote to copies of a `numpy.memmap`. An attribute of an array of the user's class came back as its default. | Any pickle that succeeded was trusted. | A writable shared map is refused. The rank checks that objects which pickle themselves have arrived with their public attributes. |
| A seed of `random` from before Ebbtide's import was dropped, and so was `numpy.random.set_state`. | Both looked unseeded. | Python's seeding is undone, which shows whether its key was a user's. The other is refused by name. |

Comparing every global of every loaded module was considered. It makes the caller's own functions and packages count as the job's, so sound scripts would be refused, and each rank would import them all.

That still dropped a change to what a cached function keeps, and a private attribute that a class's own pickling leaves out.
Comparing each cached value with a new call [destroyed a file](run-replayed-cached-calls.md), and reading the cache's entries refused two right scripts.

**The rule.** `ebbtide.run` now [takes a class and its parameters](../run-takes-a-class.md), and gives the blocks nothing else, as `submit` does.
Nothing is pickled, so a memory map or an object among the parameters is refused by name. The cost is that globals and seeds must be set at import, in the constructor or through parameters.

**Test.** `tests/rank/test_run.py`.
