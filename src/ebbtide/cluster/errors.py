"""What describing, starting and stopping a cluster can raise. Messages are fit to show to a user."""


class ConfigError(Exception):
    """A setting is wrong. The message names it and says what to write instead."""


class ClusterError(Exception):
    """A service did not start or stop, or the deployment's directory is not as it should be."""
