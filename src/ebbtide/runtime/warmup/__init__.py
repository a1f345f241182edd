"""Has a newcomer replay a recorded iteration before it joins, so that the job never waits for its first, slow calls.

gate        decides whether that is worthwhile, and holds a handoff back until it is done
tape        records what a block's calls bring back, and answers the same calls later
replay      builds a block that is thrown away, and runs the recorded step on it
diversion   sends that block's writes to private copies; `sandbox` has the kernel refuse any others
"""
