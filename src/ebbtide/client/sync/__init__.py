"""Brings a user's folder to the files of a checkpoint. It may run at every save, be cut short, and run again.

    listing.py        what the folder should hold, by the user's names
    older.py          the same, for the files that 0.5.0 and earlier releases stored
    update.py         decides what to do with each name
    folder.py         whose each file is, and how a name is freed
    appending.py      brings what a job has appended; `older_appends.py` reads what 0.6.0 noted of that
    table.py          a file to which jobs append, and its ledger of whose each range is
    writing.py        brings a whole file, in place or by a rename, as the job wrote it
    placeholders.py   moves the user's files as the job has moved their placeholders
    hard_links.py     keeps the names of one file together
    contents.py       compares and writes one file
    disk.py           flushes what has been written
    kept.py           moves the user's files out of the way, and remembers where each has gone
    later.py          tells a resumed job which of the user's files have come from its own ending
    notes.py          what earlier syncs have done, so that the next takes only the changes
    own_folder.py     knows the folder from which a job was shipped, and where its notes lie
    before_syncs.py   sees that folder as it was before a job's syncs, for a repeat and for a chain
    outcome.py        what this one has done

See journal/syncing.md.
"""
