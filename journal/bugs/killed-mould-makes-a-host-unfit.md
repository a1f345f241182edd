# A kill in the middle of a restore made the host look unfit

Status: fixed

**Found by** the fault test that kills a rank and its mould at random moments of a move, once, on a loaded host.

**Cause.** The tracer passes descriptors to a new process over a socket. If the mould and the process forked from it were both killed just then, the socket had no reader, and sending failed with `EPIPE`.
A restore takes every `OSError` but `ProcessLookupError` for a fault of the host. So the job would have left a sound machine, where a rollback was enough.

**Fix.** A broken channel now counts as the death of its processes. Every descriptor passes through that one call. It costs nothing, and the fault test is unchanged.
