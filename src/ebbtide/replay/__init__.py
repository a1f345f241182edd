"""Runs a workload on real processes, injects its faults, checks its answers and reports."""
