# Machines are kept empty, or bought dear

Status: open

**Found by** an independent tester (a model). Each part was shown on real processes, and again by its test.

| how it shows | cause | proposed fix |
| --- | --- | --- |
| An empty spot machine is kept without end beside an on-demand one. | `Need.idle` keeps cores for a replacement, whether or not one is coming. | Keep them only while it is under way. |
| With `on_demand_fallback`, the dearer spot type is bought. | `Chooser.best` uses prices only if both markets have them all. | Compare within a market, and refuse a partial list. |
| A `too-large` job makes the pool buy an on-demand spare. | `markets.wish_of` calls any such wait pressing. | Only a job that the launch would serve counts. |
| A type that only a launch template names gets 16 slots, whatever its cores. | `Ec2Spec._offer` has no name to read. | Require `slots_per_machine` then. |

From reading, and shown only on a pretended tree of groups: control groups are made where systemd has not delegated them, since `own_group` asks only `os.access`. Only a delegated group should be used.

**Test.** Expected to fail, in `tests/known_issues/test_offers.py`.
