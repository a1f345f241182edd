"""Forecasts what jobs that run without Ebbtide would be billed with it.

A job's `figures` come from a run that we `watch`, or from `sacct`. `forecast` runs them through the simulator.
"""
