"""Starting and stopping a deployment."""
