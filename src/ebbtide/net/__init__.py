"""Authenticated links between processes."""
