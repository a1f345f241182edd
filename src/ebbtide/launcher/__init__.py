"""Runs one worker's ranks as processes."""
