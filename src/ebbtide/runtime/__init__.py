"""One job's workers and its coordinator."""
