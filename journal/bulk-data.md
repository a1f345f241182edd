# Bulk data, and damage

## Problem

`grid.gather` failed at 1.1 GiB, after the last iteration, because one collective was one frame. A result of 2 GiB or
2.2 GiB of snapshots could not be fetched: the controller read all of it, and encoded it as base64 in one answer.
Shipped files stopped at 64 MiB, since they travelled inside the submission. One flipped byte in a manifest, an output
object or the code lost the job or all its output.

All figures here are from one VM, whose disk and cores other test runs were using at the time. `cp` and `sync` alone ran
at anything from 0.25 to 1.8 GiB/s there, so the benchmark takes the quicker of two copies.

## One mechanism: chunks

Anything large is cut into objects of 8 MiB. So neither store needed a streaming interface, the controller's relay is a
plain `get` and `put`, and a request that meets a change of leader is simply sent again.

Checksums are for pages of 256 KiB, not for chunks. With one for each chunk, reading a small value or a band of rows
would fetch 8 MiB, and two flipped bytes in one stripe would be beyond repair. They cost 32 KiB for each GiB.

## Twice, or parity

| writing 2 GiB to a folder, GiB/s | two copies | parity for every 8 chunks | `dd`, direct |
| --- | --- | --- | --- |
| first version, 4 runs | 0.42-0.45 | 0.67-0.79 | |
| without the second copy in memory, 2 and 4 runs | 0.47-0.49 | 0.68-0.93 | 1.4 |
| on a busier disk, 3 runs | 0.34-0.37 | 0.60-0.64 | 0.72-0.89 |

Two copies write twice what `cp` does, so they cannot pass half its speed. Parity survives the same fault, the loss of
any one object, for an eighth more. It is weaker against two faults: two objects of nine, at the same page, instead of
two of two. Both are the same code, since `STRIPE_CHUNKS = 1` is two copies. Data of one chunk gets a plain copy anyway.

Blocks' states stay single. They are most of what a store writes, and can be recomputed.

A chain of output indexes lost everything before a damaged link. Each index now names the four before it.

## Through the controller, or round it

The first version sent every client's data through the controller (8ba5981 has only that `Relay`). For 3 GiB it
uploaded at 0.57 GiB/s and fetched at 0.49, beside a `cp` at 1.6-1.8: about a third. The controller's event loop takes
1.6-1.8 s of CPU for each GiB that it receives, most of it in the kernel, and 0.6 s for each that it sends.

- A reused, aligned buffer in place of a list of received parts took the controller's whole CPU from 3.2 to 2.1-2.4 s a
  GiB, and the loop's share not at all.
- A larger read buffer in aiohttp changed nothing, though I had expected its flow control to be the cost.
- Nor did sending only two bodies at once, which I tried in case all six requests were waiting for the disk together.

So a client that can see the store's folder uses it directly (fc2f1f8), and the relay is for all others. Giving clients
the S3 key would take the controller out of that path too. I did not, since the key outlives the token and opens every
job's data. Signed URLs would be the next step, if a real S3 service makes the controller's link the limit.

## Against the target

The target was over half the speed of copying. On the folder's host, every leg of the first 10 GiB run met it (0.55,
1.05, 0.72 and 0.56). In the second only the blocks' reads did (0.36, 1.32, 0.36 and 0.49), with no change on that path.
An experiment of mine was writing to the disk during part of its way out, but not during its upload, and I did not find
the cause. It needs a run on an idle disk. The two legs of one way together came to 0.21-0.36 of a single copy.

## Smaller things

- Writing aligned chunks without a second copy in memory halved the writer's CPU, from 1.7 to 0.9 s a GiB.
- I suspected the syncs of five folders for each chunk. Syncing only the last gave 0.60-0.64 GiB/s against 0.51-0.79, so
  I took it out again.
- Arrays are fetched in the order of the file, a slab at a time, from whichever parts touch the slab. Fetching part by
  part would have meant a write for every row of every block, and could not feed a zip.

## Output that does not wait for a checkpoint

Emitted values stayed in the worker until the next checkpoint, and a slow checkpoint delays the next, so nothing bounded
them. I considered naming a value's place in the store as soon as it is emitted. Then a block could move, and its new
owner could publish bytes that were not yet durable, so every move would have had to wait for the store. Instead a
record keeps its bytes until they are stored, and only then swaps them for a reference. Moves and checkpoints take
whichever is there, and no ordering rule was needed.

A block that waits for the store blocks its whole worker. If it only paused, each of the worker's other blocks would
make a large value too. It pauses once the store is in trouble, since the worker has to report that.

## A store with room for two checkpoints

The third was written before the first was deleted, so it never fitted, and each failed attempt left objects behind. A
full store now has an error of its own. On hearing it the controller gives up the older checkpoint, and an attempt that
fails for lack of room deletes what it wrote.

## As built for 0.6.0: fetching

All but the result can be fetched from any job that has a checkpoint, even while it runs. The checkpoint is kept while you read it, unless the store is full.

| `ebbtide result JOB` | `Client` | gives |
| --- | --- | --- |
| | `result(job)` | what block 0 returned |
| `--array NAME` | `array(job, name, iteration, region)` | an array, by default the last of that name |
| `--arrays` | `arrays(job, iterations)` | each array's shape, dtype and iterations |
| `--outputs` | `outputs(job, iterations)` | the emitted values, with their iterations and blocks |
| `--block N` | `state(job, block)` | a block's state |
| `--files FOLDER` | `files(job)`, `save_files(job, folder)` | the files that it wrote |
| `--iterations 20:60:2` | a `range`, `slice` or number | only those iterations |
| `--save FILE` | `save(job, path, array=, outputs=, block=, iterations=)` | a `.npy`, `.npz` or `.h5` file, streamed; or `.json` |

In `.npz` and `.h5`, each key of a dict becomes an array. `--outputs` gives `iteration`, `block` and `value`. A range of
iterations adds a first axis to an array, and `NAME.iteration`. If the job returns nothing, `--save` writes the arrays that its
`result` wrote. A value is saved exactly, or refused with the name of the part that does not fit. In JSON, bytes are
hexadecimal, a complex number is `{"real", "imag"}`, and `nan`, `inf` and times are text.

## As built for 0.6.0: saving over a file

After an interrupt or a full disk, the file is the old one or the whole new one. The draft, `.NAME.partial`, is written beside
it, so there must be room for both. The file keeps its mode and links, and an HDF5 file keeps its other datasets. A save into HDF5 is refused
if another program has the file open for writing, or writes to it meanwhile. On a file system without leases, such as NFS, a writer that
has crashed still counts, until you run `h5clear -s`.

A file with other hard links is overwritten in place from the finished draft, by a process that outlives the command. After a power
cut just then, the new contents are in `.NAME.partial.whole`, and the next save says so.

## As built for 0.6.0: limits

- A worker waits while it stores a value of 32 MiB or more, or while over 128 MiB are on their way (16 MiB from one block).
  So a job with much output pauses while the store is down.
- A client's data passes through the leading controller, unless the store is a folder on the client's host.
- A job's inputs and shipped files may come to 750 GiB, and must not change during the upload. An upload that is cut off starts
  again.
- `gather`, `emit` and `result` work at any size, but hold the value in one block's memory. Printing, `.json` and the client's
  calls other than `save` hold what they fetch in memory.
- Output that a rollback undid stays in the store until the job is deleted, or the store is full.
