"""How the workers of a machine share its cores.

table.py, shared_lock.py   the machine's table of who holds each core and who waits for one
turns.py                   one worker's turns on those cores
worker_core.py             keeps a worker's ranks on the core whose turn it has
sleeps.py                  the sleeps of a replayed job, which stand for computing
probe.py                   measures how fast a core runs
"""
