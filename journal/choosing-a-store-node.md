# Choosing a store node

## The problem

A client left an endpoint only when it failed. With one second added to each `fsync` of one Garage node in three, the clients that had drawn it kept it, and each of their writes took up to 11.5 s, against 0.6.
A read at a [paused node](bugs/p9-silent-garage-node.md) waited 7 to 9 s, for two probes.

## The rule

A request that takes over a second marks its endpoint with that time, for five minutes. Endpoints are asked in the order of their marks, of which all up to 3 s count as equal. A read that has waited a second also goes to the next endpoint, and the first answer counts.

| question | taken | rejected, by reasoning |
| --- | --- | --- |
| What is measured? | Only slow requests, and the last of those. | An average of all. Reads of a slow disk's cache are quick, and would clear the mark of its writes. And all clients would herd onto whichever node is a millisecond quicker. |
| Does a busy store get each read twice? | No: a read waits for twice the next endpoint's own mark, and on a busy store all have marks. | A fixed wait, for which repeats were first rejected. |
| Are writes repeated too? | No. | The write that lost could arrive after its key was deleted, and its buffer may have been filled anew. |

## Results

With that slow disk, clients that were tied to one node each wrote 8 MiB in 0.2 s, in 5 s, and not within 30 s. So one sound node is slow too, probably since it prefers the slow one as its second.

Our first version left a node after any request of over a second. On two busy cores that moved clients from sound nodes onto the untried slow one, and the worst write rose from 9 to 18 s. Hence the 3 s.

| six writers, two beginning at each node; one run, side by side on two busy cores | before | after |
| --- | --- | --- |
| In all | 15 MiB/s | 24 MiB/s |
| The median write | 1.5 s | 0.5 s |
| The worst write | 9.4 s | 10.8 s |

A client's first write to a slow node still waits for it. Reads from a silent node were tested against stand-in servers, and not timed on Garage.
