"""Fast copies: a job's ranks at one boundary, in the memory of the pool's machines. See journal/fast-copies.md.

Each machine's agent has a *keeper* for each job that the controller names. A keeper knows nothing of what it holds, and
may lose any of it at any time. So readers trust only the checksums in the copy's manifest, which is in the store.

    keeper    what one keeper holds and when it lets go
    room      the memory that a machine's keepers share
    shortage  gives that memory to the machine's programs when they need it
    code      cuts a rank into shards with a Reed-Solomon code, and rebuilds it
    serving   the agent's end of the connections
    client    a worker's end

`runtime/coordinator/copies.py` decides when to copy and where to, `runtime/worker/copies.py` turns ranks into bytes,
and `control/core/keepers.py` chooses the machines that keep a job's copies.
"""
