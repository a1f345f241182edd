# Listings failed, and recoveries waited, while one Garage node caught up

Status: fixed

**Found by** an independent tester (a model), in two loads on busy cores. One restarted node took 90 s and 160 s to catch up.

**Cause.** Garage reads from any two nodes, so the proxy refused every listing and absence while a connected node was not current.

**Fix.** The proxy then reads the object tables of the two current nodes, through their launchers, and takes the newer row of each key. Every
confirmed write or deletion is on one of the two. Garage still checks the signature. With fewer than two current nodes, it refuses as before.

Checking Garage's own listing against those tables would not do. Each node filters out its deletions before the answers are merged
(`src/api/s3/list.rs`), so an outdated node also adds keys that were deleted long ago.

**Tests.** `tests/store/test_garage_nodes.py::test_listings_and_absences_are_right_while_a_node_with_an_old_disk_catches_up`, which keeps a real
node from catching up, and `tests/store/test_garage_listing.py` for long listings.
