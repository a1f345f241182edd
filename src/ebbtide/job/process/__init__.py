"""What surrounds any process that runs a job's code, whether an agent or the command line has started it.

environment     the environment variables that the process starts with
supervisor      the parent process, which ends everything that the job has started
position        records which block and iteration the job's code is working on
crashes         explains how the process died, and where in the job's code
fresh           calls a function in such a process on the user's own machine
"""
