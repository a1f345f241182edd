# Writing and uploading a user's files

## Replacing a file

0.3.0 wrote `.NAME.partial` with no lock and renamed it, and wrote JSON in place. Two fetches shared the draft, a full disk
destroyed a JSON file, `SIGTERM` left the draft, and the rename dropped links and modes. `userfiles.replacing` now writes
every file that a user names.

| option for the draft | verdict |
| --- | --- |
| An unnamed file (`O_TMPFILE`) | Nothing is left even after `SIGKILL`, but NFS lacks it, so it would need a second way. Not built. |
| A random name | Each `SIGKILL` leaves another large file, and two saves into one HDF5 file lose one of them. Not built. |
| One name, with a lock on the draft | Chosen. Writers take turns, and the next one removes a dead writer's draft. |

The first lock was `flock`. A test of twelve saves at once failed: for a moment after the rename the lock is on the finished
file, and HDF5 takes that lock to mean a writer. An open file description lock does not meet HDF5's on a local disk.

A rename parts a file from its other hard links. Such a file is filled from the finished draft, with room reserved and
signals put off. That is the one case in which `SIGKILL` can leave a mixed file, and the whole draft then lies beside it.

## HDF5

Writing into the user's file would be quick, but HDF5 has no journal, so an interrupt could cost every dataset. The save
works on a copy, at the cost of copying the file each time.

A list of unlike items becomes a group, which a second save must replace. A user's own group `u/0`, `u/1`, ... looks the same,
so ours carries an attribute, and any other group is refused.

We expected a full disk to raise. With 3,000 small datasets it crashed the process instead: HDF5 buffers small writes until
the dataset closes, which h5py does in a destructor that ignores errors. The buffer is now off.

## Exact values

`np.asarray` promotes a list to one type, which made text of `(1.5, "converged")` and rounds integers over 2⁵³. Refusing
every mixed list would break the common `(iteration, residual)`, so the rule is that each item must stay equal to itself.

## Files that change during an upload

0.3.0 compared an input's size and time stamp, and did not look at shipped files. The stamp is not enough. A second write to
1 GiB through a memory map left it unchanged, and an HDF5 dataset may keep its elements in other files. So each file is
read twice and the checksums are compared, as well as the stamps. A read lease would be exact, but only a file's owner can take one.

Seconds to read and checksum 1 GiB from the page cache, with no store, best of three on three cores:

| | 0.3.0 | now |
| --- | --- | --- |
| an input | 0.19 | 0.42 |
| a shipped file | 0.25 | 0.77 |

A file that is larger than memory is read from disk twice. A writer that pauses for the whole upload is not noticed.

## Parameters in `--from`

The client merges them, since only the trial build knows what the new class takes. A repeat with the same submission id
takes them from the job that the id has made. Otherwise it would fail once the source was deleted or its name had passed on.
Defaults are not recorded, so a default that was edited in the code takes effect unannounced, like any other edit.
