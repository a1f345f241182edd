# A job stays unsaved where its link to the store is slow or cut

Status: partly fixed

**Found by** two black-box trials, one run each, on a very busy host. Neither gave a wrong answer.

- At 12 Mbit/s, a job with 68 MiB of state had uploaded 583 MiB after 401 s, and had no checkpoint. Nothing was sent twice. A first checkpoint holds the ranks' images and libraries too.
- One machine was cut off from the store, but not from the controller. Its job went on iterating for the 130 s that it was watched, unsaved and unmoved, though other machines could be had.

**Fix.** A machine whose calls on a folder store block now loses its job (`tests/runtime/test_store_calls.py`). The trial with the cut has not been run again.

**Still open.** A first checkpoint is far larger than the state, since it holds every library that the ranks map.

**Tried.** We compressed the libraries of a rank with NumPy and MPICH. With their parity, zlib leaves 70 of 137 MiB for 2.3 s of CPU, or 65 for 6.8 s (one run).
That is still 45 s on such a link, and needs a new format, so it was not built. Leaving them out would lose the saved work at any upgrade of a library.

**Test.** `tests/known_issues/test_slow_hosts.py`. A small Python job's libraries take 137 MiB in the store, which is over 90 s at 12 Mbit/s.
