"""Ebbtide grows and shrinks the worker pools of running iterative parallel jobs."""
