"""Runs a workload in virtual time."""
