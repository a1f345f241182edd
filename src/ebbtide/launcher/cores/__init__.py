"""How the workers of a machine share its cores.

table.py, shared_lock.py   the machine's table of who holds each core and who waits for one
turns.py                   one worker's turns on those cores
probe.py                   measures how fast a core runs
"""
