"""Only ranks that ed243df4 or b21e84fa has saved import this package. They hold those releases' code."""
