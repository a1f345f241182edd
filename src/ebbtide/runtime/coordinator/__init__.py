"""A coordinator: one to a job. It names epochs, combines collectives, and directs handoffs and checkpoints."""
