"""A worker: one process that holds many blocks, and computes them in turn.

core.py              the state machine; shell.py connects it to I/O, and driver.py is its inner loop
migration.py         moves blocks in a handoff; builder.py builds them ahead
copies.py            copies blocks for a checkpoint; spool.py stores large output
workdir.py           the job's files; file_users.py finds their blocks, and open_files.py flushes them
file_events.py       the kernel's reports of which of them are opened
missed_files.py      notices that a block reads one of which it has left a part on another worker
appenders.py         finds the one block that appends to a file which others use too
map_stamps.py        merges the versions of one that blocks on several workers write through a memory map
built_files.py       records what the builds put in each; file_parts.py sees a file as a tree of parts
inherited_files.py   takes the files of another job; rebuilt_files.py merges one with what the new build has written
timed_names.py       renames those whose paths hold the time, which time_stamps.py recognises
carried_files.py     holds the contents of those that are on their way
file_copies.py       copies the files for a checkpoint, and stores them
traffic.py           carries the blocks' messages and collectives; rendezvous.py carries the large messages
shared_memory.py     does that within a machine; shared_allreduce.py is a faster path for sums of one number
usage.py             measures what the worker has used
"""
