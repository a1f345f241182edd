# 400 jobs on a thousand separate machines, with ranks as processes

## Questions that one host cannot answer

1. Do 400 jobs of both kinds end right and on time on about 1,000 machines that share no kernel, through faults, with no machine leaked and a clean audit? Their 16,000 ranks need some 500 GiB,
   and stand-ins show nothing of the store's load, of ranks' links or of restores. A rehearsal on 45 machines comes first, and the full run is made only if that is clean.
2. Does the rate of fast copies grow with the fleet, from 8 machines to 32? On one host they all share one memory bus. And what does a machine's death cost there, on a real network?
