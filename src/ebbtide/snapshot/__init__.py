"""Saves a rank's processes whole, and restores them."""
