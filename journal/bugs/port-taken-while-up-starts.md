# `up` failed if a port was taken while its services started

Status: fixed

**How it showed.** Once in about 3,800 tests, `up` after `down` ended with "cloud did not start: address already in use", for port 21198.

**Cause.** `up` replaces recorded ports that are taken, but a service binds its port only after its imports, which take seconds on a busy host. A port lost in between was tried again only for a new cluster, since that retry erased the cluster.
The tests made this likely. Each test process drew from a range of its own, but only within itself: a command that it ran, or an earlier release, drew from all 11,000 ports. Port 21198 lay among the first process's 458.

Reading the code showed two more faults. A port that was taken only briefly looked free afterwards, so even a new cluster did not try again. And a service counted as ready once anything answered at its port, so `up` could succeed with a cloud that was about to end.

| option | verdict |
| --- | --- |
| Bind in `up`, and pass the sockets on | etcd and Garage take none, and `serve` would need a second way. |
| Hold the port, bound but not listening, until the service has it | With `SO_REUSEADDR`, which the service needs in order to bind beside it, any other server can too. |
| **Let the service's own bind be the check** | Chosen. |
| For the tests, a network namespace for each process | It needs privileges, and changes what the tests of namespaces see. |

**Rule.** A service is ready only when its own process listens on its port. If one loses its port while all were stopped, `up` stops the others, replaces what is taken and starts again, five times at most. Only a new cluster is erased for that.
`EBBTIDE_PORTS` gives the range, so the tests' commands inherit it. Earlier releases get it through their two constants.

**Left.** Ports still cannot move while any service runs, or with `first_port`. `up` then names the port.

**Tests.** `tests/cluster/test_down_and_up.py`.
