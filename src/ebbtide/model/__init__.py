"""A job's performance model: what its block timings say about its work, its machines and its fixed-size time.

`performance.PerformanceModel` is the entry point, and `load.Load` is what it reports. Nothing here does I/O or reads a
clock. All times are policy seconds.

Terms that the modules share:

    fixed-size run   the same job under `mpiexec`, at its owner's size, on machines of its own
    baseline         the estimated time of that run, up to the job's present iteration
    sample           an iteration that no handoff, checkpoint or stall disturbed, or the mean of several short ones
    weight           a block's cost, relative to the mean block's
    share            the part of an iteration's parallel work that falls on the busiest worker
    slowness         a factor on all of a machine's times; 1 for the mean of the job's healthy machines
"""
