# Requests that crash a controller

`scale JOB 18446744073709551616` was decoded as a Python integer, refused as outside the job's limits, and recorded as
refused. MessagePack cannot hold it, so the commit raised, the leader's term ended, and the client took the request to
the next leader.

Bounding `workers` mends one field. Catching the error at the commit is too late, since the state in memory already holds
the value. So every body passes one check at the door, whatever its type: whole numbers of 64 bits, finite floats, 100
levels of nesting. Commas and brackets are counted before decoding, because a body of many megabytes of empty lists would
otherwise be built on the event loop.

The fuzzer takes its routes from the route table and its bodies from the request types, and makes one or two parts odd.
About 40% of its requests are accepted. It runs against stand-ins for machines, where many accepted jobs get to run, and
against a whole cluster, where they reach real agents.

| it found | outcome |
| --- | --- |
| The `hpa` policy with `target=1e-320` raised `OverflowError` at every report of that job (seed 101). | Policy options are bounded in size. Our own table of extreme options had missed it, by stopping before the policy's first tick. |
| `Expect:` with a byte that is not UTF-8 is answered with 500. aiohttp fails to encode its own refusal, before any of our code runs. | Left: only that request is affected, and the fuzzer checks as much. |

After these, seeds 101 to 113 against stand-ins and 200 to 204 against a cluster, of 6,000 requests each, found no harm.
Seed 108 first failed on a 503 for a part whose upload was being abandoned. That answer is true, so the fuzzer allows it.
