"""Scaling policies, which recommend the workers and cores that one job should have.

`policy.py` defines the interface, `adaptive.py` is the default, and `rivals.py` has the policies that it is measured
against. `priority.py` turns a granted claim into the job's place in each machine's queue for cores.
"""
