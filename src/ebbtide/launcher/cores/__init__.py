"""How the workers of a machine share its cores.

table.py, shared_lock.py   the machine's table of who holds each core and who waits for one
turns.py                   one worker's turns on those cores, for whole cores and for sleeps
floating.py                the accounts of ranks that really compute on shared cores
groups.py                  their control groups, which weigh jobs by slack
worker_core.py             decides which of those applies to a worker's ranks
host_cpus.py               finds idle CPUs for a machine that has none of its own
sleeps.py                  the sleeps of a replayed job, which stand for computing
idle.py                    measures the time that sharing jobs could have had, and did not take
probe.py                   measures how fast a core runs
"""
