# Operating: slow ranks, alerts and proxies

## Which figure finds the slow rank

| Figure | Why it lost, or won |
| --- | --- |
| The timings that the performance model already gets | A program's are processor time. A rank that sleeps or waits for a file looks like those that wait for it. |
| Time inside MPI's waits | A Python job without collectives waits between steps, outside MPI, so all its blocks would show none. |
| **The time for which a rank was running its step and not in a wait,** shown as its complement | It finds a rank that computes, sleeps or reads, in both kinds of job. Processor time beside it tells those apart. |

Both numbers were already read at each round, so they cost 8 bytes a rank in the worker's message. The coordinator sums them, and sends the controller a table of 20 bytes a rank.
Sent with every report, that would be 40 KB a second for a job of 2,048 ranks. It goes once in 3 s, or once in a second for each 64 ranks, so no job sends over 1.3 KB a second.
The controller keeps the bytes, records nothing, and decodes them only when asked.

## Alerts

A leader's metrics pass to another instance at each takeover. So the rules aggregate over the scrape job: a rule on one instance would restart its wait at each takeover.
`sum(ebbtide_leading) == 0` is silent when every controller is dead, since there is then nothing to sum, so the rule falls back on Prometheus's own `up`.
`promtool test rules` runs each rule through a takeover, with and without its trouble.

## Proxies

The client and the page were read for what a proxy changes, and then run behind nginx 1.22.

| Before | Now |
| --- | --- |
| The client dropped an address's path, and the page's links began at the root. | Both keep the path. |
| A 502 during a controller's restart ended `logs --follow` and `wait`. | It is retried, with the same key. |
| A proxy's own 404 counted as the controller's word that a job was gone. | Only a reply in the controller's format is a refusal. |
| The page would show a JSON parser's complaint about the proxy's error page. | It says that the controller does not answer. |
| Two clusters under one host name would have shared a token in the browser. | The token is kept for each path. |

One path for all controllers, with the proxy choosing, was left out of the manual. The client asks a controller whether it still leads while a long request waits,
and a proxy would send that question to any of them. Following a log needed no change, since it is a series of polls of 4 s and not one stream.
