"""Repeats a block's recorded hook in another process, to find hidden state and to warm a newcomer up.

*Hidden state* is anything outside a block's state that one hook leaves behind and a later hook depends on: an attribute
of the job, a global, a changed cache, a static variable or a global generator. A move loses it, and blocks that share a
worker share it, so the answer would depend on the job's size.

    survey      sees cheaply which of those places have changed; the changed places are called the *residue*
    schedule    decides what to record, and when repeating it is worth the cost
    recording   records one hook of one block, and plays it back
    outcome     summarises all that a hook produced, as values that can be compared one by one
    examination runs repeats in fresh processes (`process`), which cannot affect the world (`sandbox`, `diversion`)
    probes      alter a counter or a settled number, which may matter only in another iteration than the recorded one
    judge       tells hidden state from clocks, unseeded generators and other things that merely vary
    inspector   surveys and records a worker's rounds; `examiner` has the samples examined in the background
    gate        ties these to a worker, and holds back the messages that would let a wrong answer stand
    warmup      has a newcomer play a recording before it joins
"""
