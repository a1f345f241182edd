"""The messages that Ebbtide's processes exchange. There is no I/O here.

api, data        a client and the controller, as JSON over HTTP
control          the controller and its agents and coordinators
peer             the tasks of one job
agent_settings   a cloud and the agent that it starts
"""
