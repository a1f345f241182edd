"""Reads the files that releases 0.4.0 and 0.5.0 stored, so that they can still be fetched. This code is frozen."""
