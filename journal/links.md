# Links: who gets in, and what TLS costs

Figures are from `benchmarks/links.py`: two processes on loopback, on a 32-core AMD EPYC virtual machine that was busy
with other work (load 13 to 30), Python 3.11.7, OpenSSL 3.0.19. Nothing here was measured over a real network.

## The problem

Every worker listens, on a port that the kernel will give to another job's worker seconds later. So the likeliest
intruder is one of our own processes, dialling an address that has gone stale. Links within a host are the hot path and
stay plain, so the proof of identity cannot be left to TLS client certificates.

## The handshake

The first design had two messages: the dialler's HMAC, then the listener's. On paper it fails twice on a plain link.
Whoever holds a dead controller's port collects valid hellos, and can replay them later or relay them at once. So there
is a third message, over the listener's nonce, and the proofs cover the connection's addresses. The third message costs
the dialler no waiting, since its queued frames follow straight behind. From dial to first answer takes 0.6 ms plain,
and a round trip 120 us (146 us under TLS).

Secrets, keys and certificates are all derived from one master key, and signed deterministically. EC2 forced this: a
repeated launch token must come with identical user data, perhaps from another controller. Storing each launch's
certificate would also have worked, but puts private keys in the record store. Issuing one takes 0.4 ms.

Time limits are counted in ticks of the event loop, not read from a clock. A worker that has been inside a solver for a
minute would otherwise wake and time out a dialler whose answer is already in its socket.

## Two surprises from TLS

**The default key exchange would have stalled a takeover.** We expected a handshake to cost about 1 ms, and measured
11 ms from dial to first answer. With this interpreter's OpenSSL, X25519 is slow (the `openssl` command on the same host
finds it the faster of the two curves; we did not find out why).

| curve | listener's time for one handshake | its CPU for 1,400 dials at once | dial to first answer |
| --- | --- | --- | --- |
| X25519, the default (c6c0d94) | 4.5 ms | 6.9 s | 11.3 ms |
| P-256 | 0.6 ms | 1.4 s | 2.9 ms |
| no TLS | | 0.2 s | 0.6 ms |

A standby has 10 s to take over, and the default alone would have used most of that. We pin P-256, which every TLS 1.3
peer must support. Standbys also close connections before any TLS work, because a fleet that has lost its leader dials
all controllers about once a second.

**Bulk transfer under TLS all but stopped beside a pure-Python solver.** A plain parcel is one system call at each end,
so it needs the GIL a few times in all. Python's `ssl` returns 16 KiB a call, and each return waits out the interpreter's
5 ms switch interval. One 64 MiB parcel, in MiB/s, by what both main threads are doing (median of 3):

| | idle | NumPy | pure Python |
| --- | --- | --- | --- |
| plain | 1,298 | 1,023 | 971 |
| TLS, switch interval 5 ms (c6c0d94) | 333 | 463 | **4** |
| TLS, 100 us | 451 | 373 | 67 |
| TLS, 10 us (chosen) | 397 | 458 | 102 |
| TLS, 1 us | 387 | 188 | 102 |

A later run on a busier host gave 221, 245 and 102 for the chosen row, so only the last column's differences mean much.
A 256 MiB move would have taken a minute, and a benchmark with idle or NumPy workers shows nothing wrong. The interval
is shortened only while a TLS parcel is moving. What that costs the solver meanwhile is not measured.

Still open: compiled code that keeps the GIL stops a TLS parcel until it returns. Kernel TLS would cure that, but Python
3.11 does not expose it. Encrypting large chunks ourselves would too, at the price of a home-made protocol.

## Why links drive TLS themselves

Links run the standard `ssl` module over memory buffers (`net/tunnel.py`) instead of using the loop's TLS transport. The
choice of TLS depends on the addresses of a connection that is already accepted. And a frame must reach the kernel
inside `send`, or a block's edges wait out the compute phase that they were meant to overlap. A write-buffer limit of
zero gives that on a plain transport, and a test holds us to it. We did not measure the loop's TLS against this.

## Two releases in one cluster

A message between workers gained a field while the handshake still said version 1, and
[six of seven jobs on mixed machines failed for good](audit-and-campaign.md#faults-inside-the-newer-code).

| option | verdict |
| --- | --- |
| Say in the docs that every host runs one release. | They did say so, and nothing enforced it. |
| Settle collectives the old way while any member is old. | It would allow a rolling upgrade, but keeps code only for old processes. Not built. |
| Raise the version, and tie it to the messages' shape in a test. | Built. All seven were right. An upgrade now needs a full stop; a `restart` alone cost about 105 s without saves, and a rollback. |

The test does not notice a message that is dropped from the union of peers' messages.

## As built for 0.6.0: credentials

A cluster has one master key, in `authority.json`. Every other secret and certificate is derived from it by name, so any
controller recognises what another has issued. The replicated stores have a certificate authority of their own, whose key is in `services/stores-authority.json`.

| Holder | Its own credential lets it |
| --- | --- |
| A controller, which holds the master key | do everything. |
| The operator, with `client.json` | do all that the API offers. |
| A user, with a token of their own | do what [their role](../docs/security.md#users) allows, until it is revoked. The records hold no token. |
| The machines of one launch | report for those machines, and receive the credentials of jobs placed on them, or whose fast copies they keep. |
| A job's workers and coordinators | connect to each other, report for that job, use its fast copies, and use the checkpoint store. |
| A job's ranks | connect to each other, until the next move or checkpoint. |
| A host, with `join.json` or the simulated cloud's token | run the machines that it is given, and so receive jobs and their credentials. It cannot launch or end a machine, and is sent no command line. |

Keep the cluster's directory private. Credentials do not expire, and certificates last 20 years. To replace any but a user's, start a
cluster in a new directory.

## As built for 0.6.0: the handshake

A connection whose two ends have the same IP address is not encrypted. Any other uses TLS 1.3, and the caller checks the
listener's name against the cluster's authority. A tunnel or proxy that makes the two ends disagree is refused.

Both ends then prove, by HMAC over fresh nonces, that they know the caller's secret. A proof names its listener, so it cannot
be replayed elsewhere. Until then a peer may send 1 KiB messages, for 60 s at most, and a listener drops its oldest unfinished
handshake when it has too many.

Between hosts, a link between a job's workers or coordinators then leaves TLS for Ebbtide's own record layer, which takes less processor
time. Bulk channels and the controller's links keep TLS.

- Records are numbered, and encrypted with AES-256-GCM. The link ends at the first that is changed, repeated or out of order.
- Each direction has its own key, derived from the secret and from nonces that travelled inside TLS. It is replaced after 32 GiB.
- The end of a link is not authenticated. A job takes any closed link for a lost peer, and never for the end of its data.
