# On a team's own hosts, a user's job could fetch the store's keys

Status: fixed

**Found by** an independent reader (a model), in the manual's own list of limits. With `metadata_url`, any process of a host can ask for the keys to every job's data. Only EC2's machines closed that address, and elsewhere the manual merely advised it.

**Fix.** Before an isolated task starts, its host connects to the service as root and as `nobody`. Unless only the second is refused, the host takes no isolated job, and says what to close. A host that does not run as root never can,
since its jobs have its worker's user. Adding the firewall's rule ourselves would be kinder, but a team's own hosts have firewalls that others manage, and a reload would drop the rule unseen.

**Cost.** Two connections for each isolated task, on such clusters only; up to 2 s if the firewall drops packets and does not reject them.

**Test.** `tests/agent/test_metadata_service.py`, with a stand-in on loopback.
