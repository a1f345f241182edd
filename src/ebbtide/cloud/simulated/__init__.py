"""A cloud whose machines are real agent processes, on this host or on hosts that sign up with it.

server, client, messages     its HTTP API
cloud                        the service, which joins the two state machines to a clock and to the hosts
inventory, placement         the state machines: what is granted and billed, and which host runs it
host, runner, machine        running machines on a host
cable, slowdown              how a machine is cut off or slowed
"""
