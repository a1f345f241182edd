# Destroying bytes only through a descriptor

The tracer looks at a path, tells the journal, and lets the call run. The kernel then resolves the path again. We had closed [one such race](races-with-an-open.md), by copying a file
before it is renamed. A tester found [the next](bugs/write-through-a-repointed-link-is-not-saved.md), with a link. So we wanted a rule under which no race over names can hide a loss.

| option | verdict |
| --- | --- |
| Give the kernel the resolved path | It covers links on the way, but not a link or file that is renamed onto the name. Kept for the calls that destroy no bytes. |
| Read a file whole at a save if its first record's size is not the stored one | The next checkpoint would be right, but the one being stored would hold the emptied file. |
| Let one rank change names at a time | Ranks run on several hosts, so each call would take a lock on the file server. |
| Have the rank itself call `ftruncate` after the open | Four more stops for each open. |
| **Take `O_TRUNC` out, and have the tracer empty the file that was opened** | Chosen. The return of such a call stopped already. |

## What the plain form gets wrong

**It would empty a file that the open has just made.** The kernel skips `O_TRUNC` for a new file. A rank that waits for `log` to appear and then appends would lose its line to the
tracer, which `mpiexec` can never do. So a name that was missing is opened with `O_EXCL`, and is not emptied. If another rank has made it first, the call is wound back and made again.
That happens once at most, since a cache of names could otherwise keep the tracer and the kernel at odds for ever. For a file that was there, the delay cannot be seen: the open has not returned.

**`truncate(2)` leaves an empty file's time alone,** where `O_TRUNC` renews it. Scripts use `: > stamp` for that, so the tracer sets the time.

**The tracer may do more than the rank,** and another thread could swap the descriptor. So the tracer holds the file first, and asks the fence about that very file.

`creat` is turned into `open`. `truncate` is made by the tracer, on a file that it has opened through no link.

## Threads

A thread's `chdir` changes what another's relative path means, and its `dup2` changes where another's write lands, also under [a lease](appends-without-a-stop.md). Absolute paths would have served for the first, but they
fail where a relative one works, below a folder that is being renamed. So these four calls now stop, and wait for the other threads' calls that they affect. Our first version waited for any thread whose last stopped call named the descriptor.
That thread may since have entered `vfork`, where it cannot stop until its child has been served, so the tracer would have waited for ever. Any later stop now ends the claim.

A thread that closes a descriptor while another still writes to it is not covered. Such a program writes to a file of chance under `mpiexec` too.

## Cost

Microseconds a call, as the median of 600 in a rank with a real journal on ext4, in three runs each. The host had a load of 52 on 32 cores, and the noise is larger than all differences but the last.

| | 0.6.0 | now |
| --- | --- | --- |
| Open a new file with `O_TRUNC`, and close it | 720, 648, 705 | 1010, 727, 698 |
| The same for a file that is there | 382, 322, 335 | 303, 305, 415 |
| The same through a link | 427, 347, 308 | 356, 357, 453 |
| `pwrite` | 359, 287, 309 | 194, 319, 348 |
| `dup2` | 1, 1, 1 | 43, 79, 82 |
