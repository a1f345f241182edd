"""A module of the job's own, which some jobs import only in a step."""

import numpy as np

calls = 0
totals = np.zeros(1000)


def count():
    global calls
    calls += 1
    totals[calls % 3] += calls
    return totals.sum()
