"""`ebbtide replay`: runs a workload on real processes, injects its faults, checks its answers and reports.

Start at `run.replay`. `driver` submits and follows the jobs, and `injector` injects the faults. `answers` computes the
reference answers. Afterwards `collect` fetches the histories, from which `timeline` and `figures` make the report.
"""
