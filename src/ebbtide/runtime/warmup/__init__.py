"""Has a new worker replay a recorded step before it joins, so that the job never waits for slow first calls.

First calls are slow where a library compiles or tunes a kernel, as Numba and FFTW do.

    barrier      decides whether warming up is worthwhile, and holds the handoff back until it is done
    recording    records what a block's calls return, and answers the same calls later
    replay       builds a throwaway block, and runs the recorded step on it
    redirection  sends that block's writes to private copies; `sandbox` has the kernel refuse any others
"""
