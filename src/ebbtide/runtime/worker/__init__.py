"""A worker: the parent of one core's ranks, which speaks for them to the job's coordinator.

core.py         the state machine, which reaches its ranks only through `launcher.interface`
moves.py        its part that gives ranks to other workers, and takes them
unsaved.py      what the ranks have printed and emitted since the last checkpoint; spool.py stores large values early
checkpoints.py  stores a worker's part of a checkpoint, and fetches it
uploads.py      the second step of a save, which stores the ranks while they run on
copies.py       gives captured ranks to keepers or to another worker, and gets them back
rank_setup.py   gives the worker real ranks; bulk_channel.py carries their images; lease_renewal.py keeps its machine on
shell.py        connects all these to sockets, the store and real ranks
"""
