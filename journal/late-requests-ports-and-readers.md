# Late requests, taken ports and slow readers

**A job resumed while `down` finished** lost its machines unsaved. It was reproduced by resuming just before the controllers stop. The teardown that sees every job
stopped now closes the leader to new work, for 30 s. A recorded closure would outlive an interrupted `down`, and hold up the next `up`. A new leader does not
know of it, so `down` asks once more at its end.

**A port that was taken** kept a cluster down for good. Nothing stored depends on the ports of the cloud and the controllers, so they are drawn again when no service
runs. Running agents know theirs, so they stay otherwise. etcd stores its members' addresses, so the stores' ports still cannot change.

**A slow fetch** lost its checkpoint to the job's next two saves. Holding back all deletions would keep every later checkpoint too, and pausing saves would risk work.
So a reader holds exactly one checkpoint, by a lease of 15 s. A job has at most four held, and a full store overrides them.

**An idle HDF5 writer on NFS** is shown by no lease, and `/proc` shows only one host. HDF5 2.0 sets a flag in the superblock while a file is open for writing, in the
oldest layout as in the newest, so that is read. It was tried with leases turned off, and not on real NFS.
