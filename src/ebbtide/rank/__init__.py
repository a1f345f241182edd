"""What runs inside each rank of a Python job: one block, as a real process with a real `MPI.COMM_WORLD`.

messages        what a rank and its worker say to each other; a stored format
worker_end      the worker's end of that channel, without I/O; `channel` is the rank's end
main            takes the orders and runs the hooks; `__main__` is also the template that ranks are forked from
block           the block that hooks get, and the checks at the end of a hook
point_to_point  `send`, `Isend`, `exchange` and the other calls between two blocks
collectives     `allreduce`, `gather`, `Split` and the other collective calls
wire            carries the messages of those calls; `trees` gives the paths of a collective's
native          the C that frames those messages, and makes the commonest calls
hook            the running hook's unfinished requests and its timings
mpi_lifetime    starts and ends MPI; `open_files` flushes the files that a job holds open
intentions      tells the tracer which of Python's lookups are an import's
first_build     the rank in which a job is built once at submission
huge_heap       gives a large heap huge pages
inputs          reads an `ebbtide.Input` through the worker
adopting        begins from a saved state; `variables` names what else the saved block had changed
in_place        `ebbtide.run`
local           its untraced ranks, which `local_parent` forks
checked         wraps a job for `ebbtide check`
"""
