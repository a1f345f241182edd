"""Runs one etcd member under its launcher."""

from ebbtide.store.servers.etcd.member import EtcdMember
from ebbtide.store.servers.launcher import main
from ebbtide.store.servers.settings import EtcdSettings

main(EtcdMember, EtcdSettings)
