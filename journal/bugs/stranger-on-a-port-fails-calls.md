# Another program on one controller's port failed every call

Status: fixed

**Found by** the fault campaign (seed 9321), on a host that ran many other clusters. While all its controllers were down, some other program answered on the port of one, mostly with status 401.
Calls failed at once with "not as a controller does", in place of waiting for a controller.

**Cause.** The client took such a reply from any one address for a wrongly set up proxy, and tried no other.

**Fix.** It goes on to the other addresses, and fails at once only if every one answers like that.

**Limit.** A program that answers with a status of 2xx cannot be told from a controller before its reply is read. That call still fails, with "not one that this version understands", as five did in that run.

**Cost.** No work on any timed path. If a proxy is wrong for the leader's address alone, the client now says so only when its patience ends.

**Test.** `tests/cli/test_stranger_on_a_port.py`. The collision itself was not repeated in a campaign.
