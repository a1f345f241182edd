"""Scaling policies, which recommend the workers and cores that one job should have.

`policy.py` defines the interface, and `rivals.py` has the policies that the default is measured against. The default is
`adaptive.py`, with its moving average and its two thresholds in `thresholds.py`.
"""
