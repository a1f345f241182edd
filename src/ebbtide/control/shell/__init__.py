"""Runs the controller's core on real sockets, stores and clouds. The shell does the I/O and makes no decisions.

server        the process: stands by, leads, and stands by again
leader        one leader term: passes events to the core, commits its writes, and then acts on its output
ownership     checks that the stores are this deployment's own, before a leader trusts them
clock         the cluster's clock, which goes on from one leader term to the next
connections   the links to agents and coordinators; `early_links` are those that a standby holds for its term
background    calls to the cloud and the checkpoint store
services      warns of a failing store or store member; `scrubber` mends the data of jobs that do not run
upload_sizes  measures the open uploads, without holding up a request
stopped_jobs  stores a stopped job's records beside its data; `long_logs` does so for a log that the records cannot hold
first_files   copies a completed job's files for the jobs that start from them
job_directories  makes the cluster's shared folder, and removes the directories of jobs that no longer run
gate, tokens  check each caller's rights
slicing       shares the event loop between long work and urgent work
http, routes  the HTTP API; `call` is one request, and `health` and `metrics` are served by standbys too
"""
