"""One Garage node: `python -m ebbtide.store.servers.garage SETTINGS.json`."""
