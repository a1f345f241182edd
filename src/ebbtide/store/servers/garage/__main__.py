"""Runs one Garage node under its launcher."""

from ebbtide.store.servers.garage.node import GarageNode
from ebbtide.store.servers.launcher import main
from ebbtide.store.servers.settings import GarageSettings

main(GarageNode, GarageSettings)
