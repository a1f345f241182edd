"""Reads what earlier releases stored of jobs' files, so that they can still be fetched. This code is frozen."""
