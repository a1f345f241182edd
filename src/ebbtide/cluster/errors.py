"""The error of this package, which every command imports."""


class ClusterError(Exception):
    """A service did not start or stop, or the deployment's directory is not as it should be."""
