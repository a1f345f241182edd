"""Where machines come from: the `Provider` interface, its implementations, and the reaper of leaked machines.

`provider.py` is the interface. `registry.py` opens the provider that the settings in `spec.py` name; each has a folder.
`reaper.py` ends the machines that cannot end themselves, and `understudy.py` keeps it running. `watchdog.py` ends a
machine whose agent hangs. `agent_process.py` runs an agent on a host that outlives it, and `kill_on_exit.py` ends
such agents with their parent. `leader_watch.py` tells the reaper whether a controller leads.
"""
