"""The controller: `core` decides, with no I/O and no clock, and `shell` runs it on sockets and stores."""
