# Lodging in idle time

## The question for separate machines

On one host, a guest at the idle priority took all 3.8 idle cores of `thruster`, and cost it 5%. Can a real job use such time when it is spread over several machines that differ in speed, and what does the fleet then bill?
A lodger needs three or four hosts of eight cores, and a machine of its own to give up, so one host of 32 cores cannot hold even one such group. It takes the fleet's twelve machines, with references from the same ones.
