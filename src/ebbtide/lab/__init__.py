"""Tools that run Ebbtide for study: the simulator, the replay, the audit and their workloads. No service uses them."""
