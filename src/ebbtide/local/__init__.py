"""Runs a whole job on this computer, with no cluster. Its workers and its coordinator are those of a cluster.

run.py         `run_locally`, which callers use
messages.py    what the caller asks of the process that conducts the job, and what it hears back
__main__.py    that process: it stands in for the agents of a few pretend hosts, and for the controller
conductor.py   decides which tasks the job has, and when to move it or roll it back; it does no I/O
first_build.py builds a Python job once at submission; `confined_build.py` traces the rank that does so
check.py       `ebbtide check` for an MPI program
check_job.py   `ebbtide check` for a Python job
file_options.py  what the user tells either check about files
"""
