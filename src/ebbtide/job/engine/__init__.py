"""Runs one worker's blocks, each on a greenlet, and implements the calls that they communicate with. It does no I/O.

core                the `Engine`, which its owner drives through each iteration
fiber               one running block, and the steps that every call is made of: send, receive and wait
point_to_point      `send`, `Isend`, `exchange` and the other calls between two blocks
mailbox             matches messages with receives
rendezvous          large messages, which are copied straight from the sender's memory to the receiver's
collective_calls    `allreduce`, `gather`, `Split` and the other collective calls; `alltoall` has `Alltoall`
local_group         combines what one worker's blocks pass to a collective call
collectives         combines the contributions of workers
critical_path       estimates how long the same work would have taken under MPI
"""
