"""Where machines come from: the `Provider` interface, its two implementations, and the reaper of leaked machines.

`provider.py` is the interface. `backends.py` chooses between `ec2/` and `simulated/`, by the settings in `spec.py`.
`reaper.py` ends the machines that cannot end themselves, and `understudy.py` keeps it running. `watchdog.py` ends a
machine whose agent hangs.
"""
