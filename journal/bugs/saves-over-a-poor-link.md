# A job stays unsaved where its link to the store is slow or cut

Status: open

**Found by** two black-box trials, one run each, on a very busy host. Neither gave a wrong answer.

- At 12 Mbit/s, a job with 68 MiB of state had uploaded 583 MiB after 401 s, and had no checkpoint. Nothing was sent twice. A first checkpoint holds the ranks' images and libraries too.
- One machine was cut off from the store, but not from the controller. Its job went on iterating for the 130 s that it was watched, unsaved and unmoved, though other machines could be had.

The causes have not been traced, so this has no expected failure yet.
