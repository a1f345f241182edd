# Storing ranks' images

Compression, the place of hashes and the rule for old streams are superseded by [Storing fewer bytes](fewer-stored-bytes.md).

## The problem

A rank that is saved whole is large even if its state is tiny. A review measured an empty Python rank at 12.4 MiB with NumPy, 32.8 with
SciPy and 98.9 with Numba, of which 1.0, 2.7 and 70 differed from a process that had done only the imports. `workloads/fleet.json` has
299,388 blocks with 1.1 GiB of state in all. As whole NumPy images that is 3.5 TiB a checkpoint. An image also needs the exact bytes of
each library that it maps: 97.5 MiB for a rank with NumPy and MPICH.

A prototype had measured one checkpoint of eight blocks, in MiB:

| job | state alone | whole | without zeros | on a base | and `malloc_trim` | the next, by hash | that with lz4 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| light | 0.04 | 131 | 128 | 22 | 22 | 3.6 | 1.3 |
| stencil | 65 | 330 | 327 | 234 | 106 | 68 | 66 |
| sparse | 1 | 432 | 405 | 164 | 132 | 4.1 | 2.1 |
| Numba | 16 | 570 | 567 | 393 | 388 | 20 | 18 |

So a base and hashes are needed. Compression gains little on floats, and cost 170 ms for the stencil, so it was left out.

## One rule: a page is known by its contents

The prototype compared each page with the one at the same address in the base, and separately with the rank's previous image. We keep one
table of 128-bit hashes instead. That covers the base, unchanged memory, an array that has moved, tables that a worker's ranks have in
common, and zeros. The store needs to know nothing of address spaces. The index costs 22 bytes a page, or 0.54% of the image, in every
checkpoint.

| choice | taken | rejected, by reasoning and not built |
| --- | --- | --- |
| What a new image may refer to | Only the streams of the coordinator's last manifest, whose extents come with the order to save. | What the worker remembers, carried along at a move. A rank that moves during its upload would remember the checkpoint before last, whose streams may be deleted before the next is recorded. |
| The base | The first image of block 0, which the other workers wait for whenever their ranks have mapped something new. | An image of the template. Programs have no template, and a library that is imported late would be uploaded by every worker. |
| `state` | A piece of its own, as before, with the image leaving those pages out. Clients, digests and `--from` did not change. | Scattered ranges of the image. Unchanged state would be stored once, but every reader would change, and a manifest would grow with the fragments. |
| Garbage | A worker keeps at most 16 earlier streams, of at most twice its live pages, and stores the rest again. | An object for each page: 65,536 requests for 256 MiB. |

## A wrong guess: that the base would just work

With the heat example (1024 by 1024, 8 blocks on 4 workers), the first checkpoint stored 32 MiB for the first worker, and still 31 for each
of the others. Each worker has a template of its own, the kernel randomises each one's addresses, and nearly every page of a Python heap
holds a pointer. With the cluster started under `setarch -R`, the other workers stored 8.7 MiB each. Later checkpoints were 6.1-6.9 MiB a
worker either way. One run of each.

## Costs

CPU milliseconds on one core of a busy host, the range of three runs, with random pages and a store in tmpfs. All of it is in the
background, after the ranks have gone on.

| | 12 MiB | 256 MiB |
| --- | --- | --- |
| a plain piece of that size, for comparison | 22-28 | 390-433 |
| the first image | 29-53 | 483-595 |
| nothing changed | 7-30 | 216-245 |
| 1% of the pages changed | 10-12 | 217-308 |
| all changed | 33-36 | 507-632 |
| all of it is `state` | 32-42 | 381-535 |
| reading it back | 10-61 | 870-943 |

That first version kept the pages in dictionaries, and an unchanged page cost 3.5 us, of which the hash was a sixth. It mattered, since the
gap between saves is their cost over 0.5%: under load a small job saved only every 41 s. Sorting arrays by half of each hash replaced the
dictionaries:

| | dictionaries | sorted arrays |
| --- | --- | --- |
| four ranks of 29 MiB, 8% changed; 21 saves in three alternating runs | 48-120 | 30-49 |
| 256 MiB, nothing changed | 216-245 | 71-110 |
| 256 MiB, 1% changed | 217-308 | 93-124 |
| 256 MiB, all changed | 507-632 | 495-579 |

Hashing alone takes 8-19 ms in the first row, so there is still a factor of three. [Later measurements](fixed-costs.md) cover a whole save.

## Libraries that jobs share

Mapped files were first stored once for each job, which is 39 GB for 400 Python jobs. Now the files of a job's first base go into packs that all jobs share. A file of
8 MiB or more is a pack, and the smaller ones together are another. That takes about 135 MiB with parity, since each pack has its own.

| choice | taken | rejected, by reasoning and not built |
| --- | --- | --- |
| What is shared | Packs of which a job needs every file. | An object for each file: some 90 files, each with parity and entries for its users. Or any pack that has the file: a deleted job's private data would stay for as long as others needed libc. |
| When a pack goes | When its last user has completed or is deleted. A job enters itself, and then checks that the pack is open. A deletion closes the pack, and then checks for users. | A sweep with a grace period, which a paused leader outlasts. Counts in the record store, which workers cannot reach, and could not use while no controller leads. |
| How a pack is closed | By deleting a mark that was written before its data. | By writing a mark, which fails when the store is full, just when jobs are deleted. By deleting the index, which a deleted job's worker might write afterwards. |
| A pack that is there already | It is read, checked and mended, as in a scrub. If that fails, it is closed and written anew. | Trusting it. One rotten pack would spoil every later job's checkpoints, unseen. |
| Files that are mapped later | They stay the job's own, and go with its checkpoints. | Sharing them. A job that maps a new file in each step would keep them all. |
| A machine that lacks a file | It copies the file from another of its jobs, if one has it intact. | A hard link, which changes the file's time under the other job's snapshots. |

Workers could already use the whole store, so no credential is wider, and clients cannot read `mapped/`. A restore checks each copy's SHA-256. `--from` takes no image, and so no pack.

A test runs two deletions of one job, that job's cut-off worker and two new jobs in 1,500 random orders, with lost answers. Each of four mutants of the order of steps failed it within two seconds.
The first version listed a pack's users before it removed its own entry, so two jobs that were deleted together could each leave the pack to the other.

A job that finds a pack open but unfinished waits for it, and then trusts it as its writer does. We had rejected waiting, since the writer may be dead. So the job now waits only while the store's listing grows, and writes
its own pack after 5 s without growth. It never waits for a pack that it has begun itself. In a test, the second of two jobs neither writes nor reads the files; a fleet has not been timed.

Jobs that both look before either has opened a pack still each write their own, which lasts as long as they do. So does a half-written pack of a killed worker. A worker that is cut off while its job
is deleted can leave an entry that keeps one pack for good. All three cost only space.

## Once a job has run to its end

A completed job never runs again, and `--from` takes no image. Yet it kept the images of two checkpoints, and its libraries, until it was deleted.
The sweep that precedes archiving now deletes every object under `state/` and `written/` that no readable manifest needs without its images, and leaves the job's packs.

- Dropping the older checkpoint whole would be simpler, but readers can ask for its states and files.
- Deleting what the images list would miss the checkpoint of the final states, which the record no longer names.
- If a manifest cannot be read, or is older than images, nothing is deleted.

The price is that a job which follows an idle spell stores its libraries again.

## What it gives up

The two kept checkpoints now share streams. Parity rebuilds one lost object in each stripe of nine, but two lost objects of an old stream
spoil both checkpoints, where they used to spoil one.
