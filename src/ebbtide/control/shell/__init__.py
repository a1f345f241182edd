"""Runs the controller's core on sockets, the stores and the cloud."""
