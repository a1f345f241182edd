"""Runs the members of the replicated stores, so that one that returns with an empty or old disk can do no harm."""
