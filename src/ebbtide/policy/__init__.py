"""How large a job should be, and which worker should own which block."""
