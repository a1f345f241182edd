"""What the author of a job writes against, and everything that runs the job's code within one process.

A *job* is an iterative computation over a fixed number of *blocks*. A block is to a job what a rank is to an MPI
program, except that a worker may hold many blocks, and that blocks move between workers.

For the author:

    api         `Job`, `Block` and the calls that blocks communicate with
    grid, graph, sweep      helpers that cut a problem into blocks
    inputs      large input files, of which each block reads its own part
    local       `ebbtide.run`, which runs a whole job in the caller's process; `outcome` is what it returns
    sharing     `ebbtide.once`, `shared` and `scratch`, for blocks that are processes
    check/      `ebbtide check`, which finds out whether moving the blocks changes the answer
    differences, advice     what a check reports
    mpi_guard   refuses the mpi4py calls that a port has left behind

For the rest of Ebbtide:

    spec        the records that describe a submitted job
    values      the encoding of states, messages and results; `numerics` and `frozen` support it
    output      the records of what blocks publish; `tiles` reads arrays that are stored in parts
    selection   which of the two runtimes runs a job
    copying     takes the job of `ebbtide.run` to its ranks; `construction` sees its constructor's call
    fingerprints  tell whether objects have changed
    buffers     checks the arrays that are passed to calls, and pairs up their elements
    reductions  fixes the order of the arithmetic in a reduction
    engine/     runs one worker's blocks, and matches their messages
    ranks/      gives each block its own variables, and saves and restores them
    loading/    finds a job's files, ships them, and imports them
    process/    supervises a process that runs a job's code, and explains its crashes

Checkpoints name classes and functions of `api`, `grid`, `graph`, `sweep`, `inputs`, `local`, `frozen` and `ranks/` by
their import paths, so those paths must keep working.
"""
