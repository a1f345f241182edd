"""Machines from a team's own hosts. See journal/own-hosts.md.

A machine is one spell of a host's service: an agent that runs from a claim until its release. Only the host knows for
certain whether it runs one. It tells every *roster*, of which there is one beside each controller. A roster only
repeats what hosts say and passes orders on, so any roster will do, and the loss of all of them ends nothing.

host.py        `ebbtide join`: the service on each host
survey.py      what a host has, and what it cannot do
roster.py      the roster
provider.py    the `Provider`, which asks all the rosters
choice.py      which hosts it claims first
messages.py    what the three say to each other, and the file with which a host joins
"""
