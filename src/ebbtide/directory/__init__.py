"""A job's working directory, which ends as after an undisturbed run.

The directory is a *tree* that Ebbtide builds for each attempt, from the shipped files and a checkpoint. In *shared*
mode all ranks have one tree, on a file system that all machines see. In *private* mode each rank has its own, which
moves with it. Each tree has an undo journal, from which the tree can be read as it was at any kept checkpoint.

    job_directory.py   what a worker calls
    rank_files.py      hears of each file operation of one rank, before it happens
    journal.py         writes the undo journal, and reads the past from it
    saving.py          stores what has changed in a tree between two checkpoints
    building.py        builds a tree: at the start, after a rollback, and for a rank that has moved
    edits.py           puts the files of `ebbtide put` into a tree
    shipped.py         the files that the job was submitted with, from which every tree begins
    attempts.py        a folder for each attempt, and the fence against the older ones
    noting.py          private mode: notes how a rank uses each name
    hard_links.py      private mode: finds a file's other names
    sharing.py         private mode: decides from those notes that a rank needs another rank's file
    first_makers.py    private mode: settles which rank has made a folder first
    reservations.py    private mode: makes a look for a folder wait for a rank that is about to make it
    node_names.py      notices that a rank needs another rank's file in /dev/shm or TMPDIR
    home_names.py      notices that a cleaner has taken a rank's own file there
    merging.py         makes one shared tree of the ranks' own, when a job leaves private mode
    elsewhere.py       files that a job writes outside its directory
    evidence.py        what proves that such a file's bytes are the job's
    pages.py           that proof, for one page
    records.py         the undo journal of those files
    undoing.py         applies that journal at a rollback
    putting_back.py    makes such a file anew, with its owner and access list
    twins.py           or finds another hard link to it
    notices.py         what the store knows of those files, and the lease under which they are changed
    shared_folder.py   the cluster's shared file system
    room.py            notices a full disk
    caches.py          keeps libraries' caches out of the directory

See journal/job-directories.md.
"""
