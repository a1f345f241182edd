"""One worker's ranks as real, traced processes. It joins `fabric`, `snapshot`, `directory` and `rank`.

interface.py     what a worker needs of its ranks; start here
ranks.py         carries out those orders; settings.py is what it is told, and background.py runs its coroutines
resident.py      one rank on this worker; commands.py says what it runs, and endings.py what its end means
ports.py         its descriptors to the worker: streams.py has the standard three, and hooks.py a Python job's
placements.py    the listeners and the segment through which ranks reach each other
hold.py          drains and captures the ranks, and copies them for a checkpoint
moving.py        sends ranks to other workers, and restores them
installs.py      the installed Python that a saved rank still needs
metering.py      measures their time, memory and progress; own_time.py finds the time that their library cannot see
cores/           shares the machine's cores among workers; time_slices.py shares a worker's among its ranks
"""
