"""PMI-1, the line protocol in which an MPI asks its launcher who it is. There is one `Pmi` for each rank, with no I/O.

An address is a rank number, so MPICH exchanges nothing, and every answer is local. Open MPI puts its address and waits
at one fence. The worker then has to gather the values of all ranks.
"""

from msgspec import Struct

from ebbtide.fabric.events import Aborted, Fence, Unsupported

MAX_LINE_BYTES = 1 << 16

_FIXED_REPLIES = {
    "get_maxes": "maxes rc=0 kvsname_max=256 keylen_max=64 vallen_max=1024",
    "get_appnum": "appnum rc=0 appnum=0",
    "get_my_kvsname": "my_kvsname rc=0 kvsname=job",
}

PmiEvent = Fence | Aborted | Unsupported


class Pmi(Struct):
    """All of its fields are saved with the rank."""

    ranks: int
    values: dict[str, str] = {}  # of all ranks, up to the last fence
    unshared: dict[str, str] = {}  # what this rank has put since then
    services: dict[str, str] = {}  # the ports that this rank has given to `MPI_Publish_name`
    fences_passed: int = 0
    is_greeted: bool = False  # an MPI has begun to speak, and has not yet finished
    is_fenced: bool = False
    partial_line: bytes = b""

    @property
    def fence(self) -> Fence | None:
        """The fence at which the rank waits."""
        return Fence(self.fences_passed, dict(self.unshared)) if self.is_fenced else None

    def receive(self, data: bytes) -> tuple[bytes, list[PmiEvent]]:
        """Takes bytes from the rank. Returns the bytes to send back, and what the worker has to act on."""
        *lines, self.partial_line = (self.partial_line + data).split(b"\n")
        if len(self.partial_line) > MAX_LINE_BYTES:
            self.partial_line = b""
            return b"", [Unsupported("the program writes its own data to the descriptor that PMI_FD names")]
        answers = [self._answer(line.decode(errors="replace")) for line in lines]
        replies = "".join(f"cmd={answer}\n" for answer in answers if isinstance(answer, str))
        return replies.encode(), [answer for answer in answers if isinstance(answer, PmiEvent)]

    def pass_fence(self, number: int, values: dict[str, str]) -> bytes:
        """Returns the bytes to send to the rank, which are none unless it waits at that fence."""
        if not self.is_fenced or number != self.fences_passed:
            return b""
        self.values |= self.unshared | values
        self.unshared, self.is_fenced = {}, False
        self.fences_passed += 1
        return b"cmd=barrier_out rc=0\n"

    def _answer(self, line: str) -> str | PmiEvent | None:
        match dict(word.partition("=")[::2] for word in line.split()):
            case {"cmd": command} if command in _FIXED_REPLIES:
                return _FIXED_REPLIES[command]
            case {"cmd": "init"}:
                self.is_greeted = True
                return "response_to_init rc=0 pmi_version=1 pmi_subversion=1"
            case {"cmd": "finalize"}:
                self.is_greeted = False
                return "finalize_ack rc=0"
            case {"cmd": "get_universe_size"}:
                return f"universe_size rc=0 size={self.ranks}"
            case {"cmd": "put", "key": key, "value": value}:
                self.unshared[key] = value
                return "put_result rc=0"
            case {"cmd": "get", "key": key}:
                found = self.unshared.get(key, self.values.get(key))
                return "get_result rc=1" if found is None else f"get_result rc=0 value={found}"
            case {"cmd": "publish_name", "service": service, "port": port}:
                self.services[service] = port
                return "publish_result rc=0"
            case {"cmd": "lookup_name", "service": service} if service in self.services:
                return f"lookup_result rc=0 port={self.services[service]}"
            case {"cmd": "lookup_name"}:  # "not found" might be untrue
                return Unsupported("the program calls MPI_Lookup_name, but ranks cannot see each other's names")
            case {"cmd": "unpublish_name", "service": service}:
                return f"unpublish_result rc={int(self.services.pop(service, None) is None)}"
            case {"cmd": "barrier_in"}:
                self.is_fenced = True
                return self.fence
            case {"cmd": "abort", "exitcode": status} if status.removeprefix("-").isdecimal():
                return Aborted(int(status) & 255)
            case {"mcmd": "spawn"}:
                return Unsupported("the program calls MPI_Comm_spawn, but the number of a job's ranks is fixed")
            case {"cmd": command}:
                return Unsupported(f"the program's MPI asks its launcher for {command[:80]!r}, which is not offered")
        return None  # a further line of a request to spawn
