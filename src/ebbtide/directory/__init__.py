"""A job's working directory, which ends as after an undisturbed run.

The directory is a *tree* that Ebbtide builds for each attempt, from the shipped files and a checkpoint. All ranks have
one tree, on a file system that all machines see. With `--folders each`, or with no such file system, each rank has a
*private* tree, which moves with it. Each tree has an undo journal, from which the tree can be read as it was at any
kept checkpoint.

    job_directory.py   what a worker calls
    rank_files.py      hears of each file operation of one rank, before it happens
    journal.py         writes the undo journal, and reads the past from it
    saving.py          stores what has changed in a tree between two checkpoints
    histories.py       tells the syncs whether the job has appended to a file, written in it, or replaced it
    building.py        builds a tree: at the start, after a rollback, and for a rank that has moved
    edits.py           puts the files of `ebbtide put` into a tree
    shipped.py         the files that the job was submitted with, from which every tree begins
    first_files.py     adds the files of the job that `--files-from` names
    attempts.py        a folder for each attempt, and the fence against the older ones
    home_names.py      notices that a cleaner has taken a rank's own file in TMPDIR or /dev/shm
    merging.py         makes one shared tree of the ranks' private ones
    writers.py         stops a Python job whose blocks write one name, unless it has chosen its `folders`
    older_jobs.py      stops a job that relies on what an earlier release did for its files
    shared_folder.py   the cluster's shared file system
    cache_trial.py     finds a host whose cache of that file system cannot be bypassed
    room.py            notices a full disk
    errors.py          the ways in which keeping the files can fail
    caches.py          keeps libraries' caches out of the directory

`snapshot/fence.py` keeps ranks from changing anything else. See journal/a-job-changes-only-what-it-owns.md.
"""
