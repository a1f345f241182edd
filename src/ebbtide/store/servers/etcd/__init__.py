"""One etcd member: `python -m ebbtide.store.servers.etcd SETTINGS.json`."""
