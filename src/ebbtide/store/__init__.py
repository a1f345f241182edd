"""Durable records and checkpoints."""
