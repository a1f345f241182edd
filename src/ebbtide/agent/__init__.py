"""The agent: the process on each machine that starts, watches and ends the jobs' workers and coordinators (tasks).

machine.py     decides what to start and kill, from the controller's orders; it does no I/O
lease.py       decides when a machine that nobody uses powers itself off
service.py     the shell: connects `machine.py` to the controller, the processes and the clock
children.py    the agent's side of its child processes; templates.py is their side, and channel.py their messages
lifeline.py    ends those processes if the agent dies
environments.py keeps the software that jobs ship, for all of a host's machines
code.py        fetches a job's files; job_folder.py notices if they are removed
logs.py        buffers what tasks print; outbox.py holds a task's messages while the agent is busy
"""
