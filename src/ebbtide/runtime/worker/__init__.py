"""A worker: one process, holding many blocks."""
