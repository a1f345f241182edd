# A busy link between ranks has no timeout of its own

Status: not reproduced

**Found by** an independent tester (a model), from what [the design](../draining-ranks.md#what-failed-and-what-is-left) admits: a cut of only the ranks' path had not been tried.

**What was tried.** Two ranks ran on two pretend hosts, in a network namespace. A firewall then dropped their link's packets, and left the workers' links alone.
With one rank sending, the other's keepalive ended the attempt after 33 s. With both sending, the watchdog did after 34 s (one run each).
