# Large jobs meet limits that nothing states

Status: open

**Found by** an independent tester (a model). Each part takes only plain use.

| how it shows | cause | proposed fix |
| --- | --- | --- |
| A rank of 16 GiB, or with very scattered pages, gets no fast copy. | `RemoteKeepers` sends all its pages' names in a header, which may have 64 MiB. By reading, `Uploads.pass_on` has the same limit. | Send them in the body. |
| With 1,024 open files, a job of 120 ranks that is scaled to one worker dies in every attempt, and fails. | A worker takes about nine descriptors a rank, and nothing counts them. | Refuse such a size before anything moves. |
| Under Open MPI, one `MPI_Accumulate` of over 2 GiB aborts its target, and one of over 4 GiB overruns its heap. | `pt2pt` seems to have a length of 32 bits. | Let `accumulate_in_parts` cut every long call. |
| A resize took 3.8 times the ranks' memory, where 2.2 is reserved. | A mover has a buffer for checkpoints and one for the move, beside the receiver's copy and two processes. | Reuse the first buffer, and move only as much as both machines have free. |
| 250 pieces of piped input took 5 s to read, and 2,000 took 120 s. | `streamed_input.read_from` lists all pieces for each. | Read the key of the offset, and list only after a miss. |

**Fixed so far.** The first crashed its worker at every save, since its `ValueError` was not caught. It is now a keeper's refusal, and the tester's job saves (one run). That adds no work. See `tests/copies/test_large_ranks.py`.

The tests of the first and fourth call the function at fault, since the real sizes take too much memory.

**Test.** Expected to fail, in `tests/known_issues/test_large_jobs.py`.
