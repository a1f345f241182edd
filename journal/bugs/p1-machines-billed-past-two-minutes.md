# Machines were billed past two minutes

Status: partly fixed

**Found by** independent testers (models). The manual admitted several of the cases.

**A hung agent** could not see its own lease run out. It now notes what is left of the lease in a file, and whatever started it
counts that down (`cloud/watchdog.py`). This also ends a simulated machine that is paused. A machine that stutters gets its grace
after a thaw only once.

**A dead reaper** was restarted by nothing under `up`. It now keeps an understudy, which takes over if it is killed. Sweeping from
every controller too was not built: a leader already ends such machines, and a lost host has a standby.

**A controller that kept crashing** renewed an idle machine in each life, and was dead in the last three seconds of each paid
minute, when it would have released it. A leader now records that it is new, and the successor of one that never got old releases
empty machines at once. Doing so after every takeover would have given up machines that had just booted for a growth.

**A leader without the cloud** kept empty machines for a waiting job for as long as any other job ran. It now lets them go after
75 s.

**A lagging EC2 listing** made `terminate` pass a new machine over, which the ledger and `down` took for its end. The call now
names such machines, and they are ended again until EC2 knows them, or for ten minutes. The reaper ages a machine by EC2's own
clock, and not from when it was first listed.

**A stalled job** is in [the entry on healthy machines](p5-healthy-machines-lost.md).

**A long `boot_s`** made the reaper wait as long. We first thought that no fix was possible, since a slow boot looks like a failed one. But
with no leader neither is of use: a machine that came up would power off. So the reaper asks the controllers' `/health`, and after 100 s
without a steady leader it waits for no boot. A reaper that has never reached a controller's host assumes a firewall, and waits as before.

**`down` with no controller** knew no ids, and trusted a listing that had been empty for 15 s. It now reads the ledger from the record store.

**A launch that got no answer** was looked for by `down` for 15 s. It now is for 75 s or more, or until its machines are listed. Repeating the
call would name them at once, but would buy them if the first call had done nothing. `down` looks as long if it cannot read the
ledger, which on EC2 adds a minute to a `down` with the record store stopped.

**A launch that had been given up** after 15 s was not looked for. The leader now remembers it for 90 s, and a teardown takes it up again
(`tests/scheduler/test_ledger.py`). We first kept it in the ledger for that long, where it blocked later launches.

**A frozen EC2 machine** was given 100 s after EC2's status check had noticed it, which itself takes a minute. It now gets 30 s.

**A disrupted EC2 zone** makes every listing fail, and the reaper ended nothing. It now asks by id, zone by zone, for the machines that it last saw booting
(`tests/cloud/test_troubles.py`). That was tried only against a local mock.

**Open.** That check can take longer, and nothing else sees such a machine, since its watchdog is frozen too. A listing can lag for any time, so
`down` cannot be sure of a machine whose id it has never learned, as over an earlier release's records, which it must not convert.

A reaper that has never reached a controller's host waits out a long `boot_s`: it cannot tell a lost host from a firewall, behind which it would end every slow boot.
While any EC2 zone is disrupted, the reaper cannot find a frozen machine, or one that no earlier listing has shown it.

**Tests.** `tests/cloud/test_leaks.py` and `tests/cloud/test_reaper.py`; the open cases are in
`tests/known_issues/test_machines.py`.

**Also open, with no test.** [Several long faults at once](../leaks.md#what-still-fails-with-faults-added), with the leader cut off from the cloud, can keep a machine past two minutes.
It has shown only in random simulations, and has not been reduced to a story.
