"""Brings a user's folder to the files of a job's checkpoint. It may run at every save, be cut short, and run again.

    listing.py    what the folder should hold, by the user's names
    older.py      the same for the files that 0.5.0 and earlier releases stored
    folder.py     decides what to do with each name
    contents.py   reads and writes the contents and attributes of one file
    kept.py       moves the user's own files out of the way, and remembers where each has gone
    notes.py      what earlier syncs have done, so that the next takes only the changes

See journal/syncing.md.
"""
