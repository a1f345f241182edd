# What a job did to the array of an open request depended on its size

Status: fixed

**Found by** an independent tester (a model); the manual admitted part of it. Two receives into one row gave 2.0 on one worker and
1.0 on three. Messages of unlike dtypes were taken out of order. An `Irecv` array that was read before its `Wait` held whatever
had arrived, and only 128 bytes of an `Isend` array were checked for changes.

**Cause.** A receive filled its array on arrival, a large send was read in place, arrays were compared by `id`, and the dtype was
part of the key by which messages match.

**Fix.** An `Irecv` starts only when the job waits for it. Open receives are compared by address: the same cells twice are
refused, and receives that overlap in part, as halo edges do at a corner, are applied in the order of their waits. Refusing every
overlap, as the find proposed, would have failed five-point stencils that were right. Messages match by source and tag, and then
their dtypes are compared. An `Isend` sends a copy, which sends of one unchanged array share.

**What failed.** To keep `Isend` free of copies, the first fix checksummed its array at the call and at the `Wait`. An array that
was changed and changed back passed that check, and its receiver got the changed values.

**Cost.** One copy of each large `Isend` array, a few microseconds for each `Irecv`, and a copy of a large message that arrives
while its block waits in some other call.

**Test.** `tests/job/test_open_requests.py`.
