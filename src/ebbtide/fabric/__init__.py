"""The message library under a rank's MPI, and the worker's side of it.

A rank runs a stock MPI over our replacement for libfabric, in which an address is a rank number. So MPI never learns
where its ranks are. A *placement* says that, and a rank can leave one placement and enter another at any byte:

    detached ──attach──> attached ──drain──> draining ──Detached──> detached
                            ^───────attach──────┘

A detached rank holds every unsent or unread byte in its private memory, and has no link, shared memory or key. It is
an ordinary process, which can be saved. Bytes pass only between ranks that are attached to the same placement. So if
each rank is saved between placement n and a later one, the images form a consistent cut, with no barrier.

| file | job |
| --- | --- |
| `port.py` | The worker's end of one rank: orders, events and counters. Start here. |
| `events.py` | What a rank tells its worker. |
| `placement.py` | Where the ranks are, and a machine's shared segment. |
| `formats.py` | The bytes of the segment and of the control messages. |
| `waiting_threads.py` | Whether another thread of a waiting rank could still end its wait. |
| `pmi.py` | The answers to MPI's questions at start-up. |
| `environment.py` | The variables that put an MPI on the library. |
| `library.py` | Finding and building the library. |
| `c/` | The library itself. `fabric.h` maps its files. |
"""
