# Commands that start quickly, and a page with no dependencies

## Start-up

Scripts call `status` in loops, so the cost of a command is the cost of its imports. CPU time of a fresh interpreter,
median of 9, on a 32-core host with a load average near 50:

| imports | ms |
| --- | --- |
| nothing | 17 |
| `http.client` and `ssl` | 61 |
| `aiohttp` | 405 |
| rich's table and console | 185 |
| all that `list` and `status` now need | 192 |
| that, with what `up`, `replay` and `simulate` need | 2,398 |

So the client is built on `http.client`, although aiohttp is a dependency anyway; a subcommand's module is imported only
when it is named; and tables are padded by hand, with rich kept for live displays. Plain tables also never wrap, so each
job stays one line for `grep`. A test fails if NumPy, aiohttp, rich or cryptography creep into the everyday commands.

## Finding the leader

A killed controller refuses connections and a standby answers 503, both at once. A paused one is the hard case: its kernel
accepts the connection and nobody answers. One long timeout would stall every command through a failover, and one short
one would never let a slow answer through. The first round allows 3 s for each controller, and each round with a timeout
doubles that. Long polls are cut into 4 s pieces for the same reason. Retries carry one idempotency key, so trying again
after a timeout is always safe.

When every controller belongs on this host and none is running, the command says so at once instead of waiting 30 s.

## The page

It is plain JavaScript with no build step, so that a wheel needs no Node. The plots are about 150 lines of SVG, shared with
the page that compares policies. A plotting library would have had to be copied into the repository, since the page may
fetch nothing.

Everything that a job can influence becomes a text node; there is no `innerHTML`. A content security policy backs that up,
by hash in the stand-alone page. The token arrives in the address's fragment, which is never sent, and moves to session
storage. A cookie would have needed protection against forged requests, on an API that runs code.

The page polls once a second and touches only the cells that changed. Tables show 50 rows until asked for more. With
400 made-up jobs and 1,000 machines, all of them changing at every poll, a refresh with its layout took 151 ms at the median
with 50 rows and 308 ms with all 400, in headless Chromium on a host with a load average of 145.

Drawing a job's slack paid for itself at once: at `speed` 30 it was a saw-tooth 30 s deep, because the job's clock ran on
between reports while its shadow clock stood still. No table of numbers had shown that.
