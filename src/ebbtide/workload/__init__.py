"""Workload files and their reports."""
