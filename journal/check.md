# Catching hidden state with `ebbtide check`

This is the check up to 0.3.0. [Blocks as ranks](blocks-as-ranks.md#check) says what changed.

## The problem

Ported MPI code keeps things in globals, because each rank had its own. Here blocks share them and move away from them. The
job runs well at a fixed size, and gives another answer after its first resize, with no error.

## Options

| way to run the moved copy | why not, or why |
| --- | --- |
| encode and decode each state, in the same process | sees no global and no attribute on `self` |
| a new process for each worker and iteration | sees the most, but needs a second transport for messages and collectives |
| freshly loaded modules for each block and iteration | runs the user's constructor 2,560 times for 128 blocks and 20 iterations |
| **freshly loaded modules for 8 workers each iteration** | chosen: 160 constructions, and the real engine and bundle |

Only the last was built. Checking conjugate gradients with 128 blocks through 14 iterations took 3.9 s.

Eight workers are enough because the plain run is the other extreme, with everything shared. Blocks are dealt round the
workers, so neighbours part, and each worker runs its blocks backwards, so a value passed through `self` from one block to
the next is disturbed as well.

## Details that turned out to matter

- **The runs go in lockstep,** first so that the differing cell can be named without keeping a history. It also covers
  state in installed packages, which cannot be reloaded: two runs that draw in turn from `random` get different numbers,
  where two runs one after the other, each seeded at load, would agree.
- **Modules are swapped in for every stretch of user code,** since a function may import a sibling when it is called.
- **A compiled library is copied to a new path,** because the loader returns the same static variables for the same file.
- **It runs from the unpacked bundle, and in that folder.** At first it did not change folder, so a data file opened by a
  relative path passed the check and would have been missing on a worker.

## What it cannot see

Anything that is the same throughout one process and differs between processes: the hash seed of strings, the host's name,
the processor.
