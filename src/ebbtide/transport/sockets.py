"""Addresses and listening sockets."""

import ipaddress
import socket
from typing import Any

BACKLOG = 4096  # a new leader is dialled by every machine and job at once


def split_address(address: str) -> tuple[str, int]:
    host, _, port = address.rpartition(":")
    if not host or not port.isdecimal() or int(port) > 65535:
        raise ValueError(f'{address!r} is not an address: write "host:port"')
    return host.strip("[]"), int(port)


def join_address(host: str, port: int) -> str:
    return f"[{host}]:{port}" if ":" in host else f"{host}:{port}"


def listen(host: str, port: int = 0) -> socket.socket:
    """A bound and listening socket. Port 0 picks a free one."""
    family = socket.AF_INET6 if _has_only_ipv6(host) else socket.AF_INET
    return socket.create_server((host, port), family=family, backlog=BACKLOG)


def listen_address(host: str) -> str:
    """What a service on `host` binds. On many systems a host's own name resolves to loopback, so no name is used."""
    try:
        return str(ipaddress.ip_address(host))
    except ValueError:
        return "127.0.0.1" if host == "localhost" else "::" if _has_only_ipv6(host) else "0.0.0.0"


def _has_only_ipv6(host: str) -> bool:
    try:
        return all(family == socket.AF_INET6 for family, *_ in socket.getaddrinfo(host, None))
    except (OSError, UnicodeError):  # settings may be written on a host that does not know the name
        return False


def address_of(listener: socket.socket) -> str:
    return join_address(*listener.getsockname()[:2])


def plain_route(dialler: tuple[Any, ...], listener: tuple[Any, ...]) -> str | None:
    """Names a connection that stays within one host. None for any other, which must use TLS.

    Both ends see the same two socket addresses, so they agree with no negotiation for anyone to tamper with.
    """
    return f"{dialler[0]} {dialler[1]} {listener[1]}" if dialler[0] == listener[0] else None


def is_loopback(host: str) -> bool:
    try:
        return ipaddress.ip_address(host).is_loopback
    except ValueError:
        return host == "localhost"
