"""Partition maps, which say which worker owns each block: how to build one, and what one costs in messages.

`assignment.py` deals blocks to workers, `regions.py` keeps each host's blocks together, and `fragmentation.py` measures
a map's cost in messages and makes a fresh one.
"""
