"""Solvers to run and to copy from."""
