# A resize can wait for long on an overloaded host

Status: open

**Found by** two black-box trials, one run each, with about four runnable processes for each core.

- A job that keeps replacing its files did not get through a shrink in 60 s. The other 63 trials of that kind passed.
- A job did not grow again within 20 s, in a trial of pins at the quota. That trial had passed on 37e5e43c.

We have not told slowness from a fault in either, so this has no expected failure yet.
