"""Saves a rank's processes whole, and restores them. Start with `rank`, which is all that a worker calls.

The tracer, and what it knows:

    setup, errors, host     what a rank is given, how it can fail, and what this host allows
    enclosure, launch       start a rank; `template` and `forking` do so by a fork
    tracer, calls, tree     the thread that traces a rank, what it does at each stopped call, and its state
    table, seccomp          what becomes of each system call, and the filter that is made from that
    ptrace, stub, procfs    control and read a process; `x86_64` has all that depends on the processor

A rank's files:

    view, path_calls        which of this host's files a call names; `crossing` renames between the rank's folders
    stand_in                leads the user's paths to the job's copy; `withheld` and `missed_files` cover what it lacks
    fence                   stops a change to anything that the job does not own
    wall, wall_calls        what a rank may reach if its job is not an operator's
    unchanged_files         lets a repeated `stat` pass without a stop; `appends` does so for a run of writes
    remote_names            looks past this host's cache of a file server's names; `held_files` does so for a save
    file_calls, file_events tell the job's directory of each change, before it happens

Saving and restoring:

    image, head, runs       a saved rank; `home` is the part that holds its temporary files
    capture, restore        make an image, and its processes again; `fitness` and `restorable` say whether that can work
    pages, restore_memory   memory; `buffer` holds it, and `write_watch`, `sample` and `mould` copy less of it
    save_descriptors, restore_descriptors, sockets      open files; `fuse_locks` has the locks that /proc lacks
    sources, known_files    where a restore finds each file's bytes; `holders` and `sharing` judge removed ones
    outside_files           what an image may assume of a file outside the rank's folders

Each of the other modules keeps one thing as it was through a move, such as the clocks, ids, timers or listings.
"""
