"""Resizes and checkpoints across machines whose links are slow."""
