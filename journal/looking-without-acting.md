# Looking at a rank without acting on it

## The problem

Fingerprints tell `--from` whether a block kept more than its state, and tell `once` and `shared` whether a call may be skipped. Those for `--from` are taken at checkpoints, which come at any boundary.
So [whatever they change, changes the answer by chance](bugs/checkpoint-runs-the-jobs-code.md).

## Options

| | outcome |
| --- | --- |
| A longer list of hooks to avoid | The next hook is missed too. |
| Take them in a fork | The child still writes files and sockets, can wait for ever on another thread's lock, and copies as much. Not built. |
| Only the garbage collector | It cannot see a generator's state or a package's handle, so `once` would return stale values. It would take a `Path`'s caches for a change. |
| **Choose by who wrote the class, and by who asks** | Below. |

## As built

- A container's subclass is read through the collector, and a number's, a text's or an array's through its base. No iterator is run.
- The user's other classes are read by their attributes and slots. If a compiled base holds more, it is pickled [under a guard](bugs/once-refuses-a-subclass.md). Should that need one of the user's overrides, the object is unreadable: `--from` takes it for changed, and `once` does not trust it.
- `once` and `shared` let a package pickle its own objects, since the job has chosen the moment. A checkpoint lets only Python, NumPy and packages' compiled classes do so. A package's Python class is read by its attributes,
  so `--from` misses what it keeps behind a handle, as the manual says.
- Arrays are hashed in place, or in pieces of 256 KiB. A broadcast is undone, and windows that overlap are hashed by the memory that they span. A checkpoint does not read a read-only map, and a `numpy.memmap` is unreadable, as it was.
  Other maps are read where they lie, which takes only the kernel's cache.

A package's compiled class [may still copy its contents](bugs/package-objects-are-misread.md) as it pickles them. Nothing else can read those.

## Cost

Processor time in ms, three runs each, on a host with more work than cores.

| | before | after |
| --- | --- | --- |
| 10,000 of the user's objects | 375, 486, 389 | 199, 112, 136 |
| 10,000 short arrays | 65, 51, 49 | 100, 90, 86 |
| A list of a million floats | 45, 31, 30 | 72, 47, 41 |
| An array of 128 MiB | 5, 4, 5 | 6, 5, 4 |
| Two of its four columns | 51, 26, 27 | 41, 22, 20 |
