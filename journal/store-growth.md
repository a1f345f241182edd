# More than three store hosts

Each of Garage's three nodes took every byte, so the store had the room and the rate of one host.

| option | outcome |
| --- | --- |
| Several stores of three nodes, and clients that choose by the key | It keeps the launchers' rules. But every listing and absence must ask all stores, and a worker that has not heard of a new one would call its objects missing. Not built. |
| One Garage, with all new nodes added at once | It moves the least: half of the copies from 3 nodes to 6. But a partition can lose two or three holders at once. A leaving node deletes its rows as soon as the new holders have accepted them, unsynced (`table/sync.rs`), so a power loss could drop them. Not built. |
| **One Garage, one node at a time** | Chosen. It moves 1/4 + 1/5 + 1/6 = 62% of the copies. Two holders of each partition stay, which the test checks up to five nodes. The next node is added only once all have fetched and synced their share. |

## What assumed that every node holds everything

These rules follow the source of Garage 2.2.0.

| rule | what breaks it | now |
| --- | --- | --- |
| Any two current nodes prove an absence. | Objects' rows go by the bucket's id, so three nodes have them all and the rest have none. | Only a node that has held the rows ever since it became current answers. The launcher reads the holders from Garage's layout file. |
| A node stays current for its life. | Garage reads from a new layout once two of three old holders have synced, and those may be the two that lack a write. | A node is current under one version of the layout. All push again after each change. |
| Two synced nodes show the whole object. | Its row and its list of blocks lie on different nodes. | All nodes but one must sync. If one is missing, two holders show each row. |
| Any node can take a write. | An old disk has an old layout, and would write to nodes that nobody reads. | A write is refused if a node knows a newer layout. |
| Two empty disks mean a loss. | New nodes are empty too. | Only nodes that are in the layout, or have served, count. |
| The fullest disk gives the room, and each node guards its own. | A node holds a share, and a new one has room when the old ones are full. | Free space is divided by the share. Two full disks stop writes through any node. |

A client used to shun a failed endpoint for good, so a rolling restart would herd clients onto few nodes. It now returns to its own choice after five minutes.

## Figures

`python -m benchmarks.stores spread` ran all nodes and 32 clients on two cores and one disk, so it shows no rate. These are means for a node, launcher included, in two runs.

| | 3 nodes | 6 nodes |
| --- | --- | --- |
| Stored, of 32 objects of 16 MiB | 512 MiB | 256 MiB (single nodes: 227 to 278) |
| CPU for those | 5.6 to 7.2 s | 7.0 to 7.4 s |
| CPU for 480 objects of 64 KiB | 4.2 to 5.2 s | 6.3 to 6.8 s |
| CPU in the first 5 idle seconds | 0.6 to 0.7 s | 0.9 to 1.0 s |

The bytes halve, but **the CPU time does not fall**. Six nodes took twice as long on the same cores, so their idle cost counts twice. With that taken off, the large objects cost
about 5 s and 3 s a node. The idle cost has not been traced. Small objects cannot scale as it stands, since each write has every node sync.

## Wrong guesses

- That Garage's layout file follows its memory. One founding hung with the two apart. Garage truncates and writes the file with no lock, so the likely cause is two saves that
  overlapped. The launcher now makes it save again, and a test spoils the file to show that.
- That a new node only needs settings. The stores' authority had thrown its key away. It is now kept, and an older cluster renews all certificates once.
