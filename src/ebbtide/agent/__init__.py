"""The process on each machine that starts, watches and ends the others."""
