"""Brings a user's folder to the files of a checkpoint. It may run at every save, be cut short, and run again.

    listing.py        what the folder should hold, by the user's names
    older.py          the same, for the files that 0.5.0 and earlier releases stored
    update.py         decides what to do with each name
    folder.py         whose each file is, and how a name is freed
    placeholders.py   moves the user's files as the job has moved their placeholders
    hard_links.py     keeps the names of one file together
    contents.py       compares and writes one file
    kept.py           moves the user's files out of the way, and remembers where each has gone
    later.py          tells a resumed job which of the user's files have come from its own ending
    notes.py          what earlier syncs have done, so that the next takes only the changes
    outcome.py        what this one has done

See journal/syncing.md.
"""
