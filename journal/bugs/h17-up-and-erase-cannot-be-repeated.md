# `up` or `down --erase` failed, and could not be repeated

Status: fixed

**Found by** independent testers (models): with Ctrl-C, a linked folder, a bucket without Garage, and `cloud.host = "127.0.0.2"`.

**Cause.** Erasing began with the services, which a repeat needed. Garage was planned even beside a bucket. The simulated cloud knew
three loopback names.

**Fix.** While a directory is being made or erased its record is called `deployment.unfinished`, and either command then clears it.
Links are unlinked, and mounted volumes emptied. A cluster with a bucket has no Garage. A launcher's last line is its cause.

**Test.** `tests/cluster/test_erase.py`.

**Left as it was.** If another program has taken a stopped cluster's port, `up` names the service and the error, and works once the
port is free. Names with only an IPv6 address had been mended before.
