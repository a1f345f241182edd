"""What a user writes, and the engine that runs it in one process."""
