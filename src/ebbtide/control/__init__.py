"""The controller, which admits jobs, sizes them, places them on machines and recovers them from failures.

core/       makes every decision, as a state machine with no I/O and no clock
shell/      runs the core on real sockets, stores and clouds, and serves the HTTP API
archive/    the formats and the catalogue of ended jobs, which are kept in the checkpoint store
store_io    carries out the core's requests to the checkpoint store
settings    the controller's settings file
"""
