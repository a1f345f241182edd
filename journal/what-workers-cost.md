# What workers cost

Workers took 0.035 to 0.06 of [the bill](where-the-bill-goes.md). Four fifths of that were checkpoints, whose share of a core grew with the cloud's speed.
