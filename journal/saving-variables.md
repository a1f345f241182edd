# What saving a block's variables costs

**Problem.** Since [each block is its own rank](blocks-as-ranks.md), each checkpoint walked and pickled all of every block's variables. For a job
of `fleet.json` that was 0.65 to 1.3 ms a block, so a one-core host with 300 blocks stalled for some 300 ms, and 1,989 bytes beside a state of 4 KiB.

A profile showed no one culprit. A save made 373 calls of `persistent_id` and 15 pickles, and it pickled each library object twice, once to see
whether it had changed. The bytes were the job's parameters (500), the names of its globals (440), the settings (240) and the pickles' own frame.
All of a worker's blocks gave the very same bytes, at every checkpoint.

## Time

| option | verdict |
| --- | --- |
| Only make the walk quicker | Kept, but it gave just 11%: strings and tuples leave `persistent_id` early, and an empty temporary folder is not searched. |
| Compare `gc.get_referents` of all objects, in one call | Not built. It does not visit a dict's keys if they are strings, so a renamed key would go unseen. |
| Watch for writes | Not built. Python 3.11 has no watchers for dicts, and no version has any for lists or arrays. |
| **Note what saving reads from each object, and read it again** | Chosen (`ranks/snapshot.py`). If every reading gives the same objects, the last bytes are used again. |

The snapshot knows a fixed list of kinds of object, and gives up on any other, so its errors cost time and never an answer. Three things needed care.
It compares by identity, since an equal copy of a list is no longer an alias, and `0.0 == -0.0`. It keeps objects alive, so it refuses any with a
finaliser or weak references that the inventory does not hold already. And a variable can come to share an object with the state while no variable changes.

A job that counts its steps on `self` gains nothing. It pays for one snapshot, and for another only after two equal saves in a row.
The first version gave up on every class with a `property` or a `classmethod`, and on every function, since its class cannot be found by name.

## Bytes

| option | bytes a block, of 19 on a worker | verdict |
| --- | --- | --- |
| As it was | 1,989 | |
| Leave out what two builds agree on, as for large arrays | not measured | Rejected. Two builds in one process agree on the host's name and often on the time, and the restore would then fail. |
| zlib, for pickles of up to 16 KiB | 1,136 | Kept, since it also helps blocks that differ. It is format 2. |
| **And equal variables stored once in each object** | 60 | Kept. Several extents name the same bytes, so the manifest's format is unchanged. |
| A difference from the worker's first block | not measured | Not built. Restoring one block would need another's piece. |

## Figures

Processor time for one of 19 blocks of job `fleet-1`, in µs: the least of 8 runs, taken in turn on a busy machine, where medians were up to twice these.

| | before | after |
| --- | --- | --- |
| a checkpoint's copy, state included | 674 | 111 |
| of which the variables, unchanged | 654 | 90 |
| the variables, with one attribute changed | 679 | 602 |
| a block's first save on a worker, which takes the snapshot | 748 | 1,035 |
| building a block | 2,519 | 1,336 |
| restoring its variables | 250 | 251 |
| an iteration: an exchange with up to four partners, a reduction, a broadcast and the job's own arithmetic | 29 | 30 |

Half of a build was reading and splitting `/proc/self/maps`. That is now repeated only when the size of the loaded libraries' code has changed, or
a library has just been loaded. The profile of an iteration is flat, and nothing was cut there.

What is left of a build is flat too. Copying the parameters with `pickle` and avoiding `isinstance` on unions made no difference that six pairs of runs
could show, and were taken out again.

Those figures are for warm caches. On the same machine at a load of 28, an iteration of 100 blocks of `fleet-300`, which exchanges twice, took 150 µs a
block. It took 500 µs when each block slept for 10 ms, of which the bare sleep was 63; cold caches are the guess for the rest. On real workers there,
moving 448 blocks cost the takers roughly 5 to 6 ms a block, with their first save and, in a growth, the start of the process.

## The first save, and the gap to the next

Checkpoints are spaced by the CPU time of the last one. The snapshot made a block's first save dearer (1,035 µs, against 111 for later ones), so a job that had just started or
moved saved too seldom. A test that needs a second checkpoint by iteration 30 got it at 27 to 30 instead of 22 to 25, and sometimes failed. Its last assertion was loosened
for a while (6503be3), which hid the fault, and is restored. A first save is now left out of that time. Taking the lesser of the last two checkpoints' times was not built: it
would also ignore the cost of the first copy of a large state.
