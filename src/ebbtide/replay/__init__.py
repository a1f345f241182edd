"""Runs a workload on a live cluster."""
