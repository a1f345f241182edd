"""Runs the members of the replicated stores: three etcd servers and three or more Garage (S3) servers.

Each server runs under a *launcher*, a process of Ebbtide's that starts it, restarts it and talks to the other
launchers. The launchers exist because both servers trust their disks: a member that returns with an empty or outdated
disk could otherwise make the store lose a confirmed write.
"""
