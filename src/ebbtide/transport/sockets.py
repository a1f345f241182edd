"""Addresses, listening sockets, and what the kernel knows of a connection."""

import ipaddress
import socket
import struct
from typing import Any

BACKLOG = 4096  # a new leader is dialled by every machine and job at once
UNANSWERED_S = 30.0  # a host whose kernel answers nothing for this long cannot be reached
LEAST_UNANSWERED_S = 4.0
_KEEPALIVE_S, _KEEPALIVES = 5, 4
_ANSWER_MS = 500
# Of Linux's tcp_info: retransmits, probes, last_data_sent, last_ack_recv, bytes_acked, bytes_received and min_rtt.
_TCP_INFO = struct.Struct("=2xBB40xI8xI60xQQ12xI")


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


def keep_alive(connection: socket.socket) -> None:
    """Has the kernel end an idle connection whose other host has been unreachable for `UNANSWERED_S`."""
    connection.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPIDLE, int(UNANSWERED_S) - _KEEPALIVES * _KEEPALIVE_S)
    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPINTVL, _KEEPALIVE_S)
    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPCNT, _KEEPALIVES)


def patience_s(stall_s: float) -> float:
    """A machine that does not answer is given up well within a job's `stall_s`, so that the job is not blamed."""
    return min(max(stall_s / 2, LEAST_UNANSWERED_S), UNANSWERED_S)


def is_unanswered(connection: socket.socket, for_s: float) -> bool:
    """Whether the other host has long ignored what is sent to it. Its kernel answers however busy the process is.

    `TCP_USER_TIMEOUT` would also end a connection to a process that merely does not read.
    """
    resent, probes, sent_ms, acked_ms, *_ = _tcp_info(connection)
    return acked_ms > 1000 * for_s and (probes > 1 or (resent > 0 and _ANSWER_MS < sent_ms < acked_ms))


def moved_bytes(connection: socket.socket) -> int:
    """How many bytes have arrived, at either end. It shows progress that buffers hide from reads and writes."""
    *_, acked, received, _ = _tcp_info(connection)
    return acked + received


def least_round_trip_s(connection: socket.socket) -> float:
    return _tcp_info(connection)[-1] / 1e6


def _tcp_info(connection: socket.socket) -> tuple[int, ...]:
    return _TCP_INFO.unpack(connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _TCP_INFO.size))
