"""An operator, who repeats each request with its key until it is answered, and at times long afterwards."""

from collections.abc import Callable
from dataclasses import dataclass
from types import SimpleNamespace

from msgspec import structs

from ebbtide.control.core.trust import Provenance
from ebbtide.job.spec import JobSpec, Limits, Program
from ebbtide.protocol.api import ScaleStatus, job_id
from ebbtide.protocol.control import FileRules
from tests.control.verbs import handler
from tests.sim.kernel import Process

RETRY_S = 1.5
LATEST_REPEAT_S = 10.0


@dataclass(eq=False)
class Request:
    key: str
    verb: str
    args: tuple
    then: Callable[[], object] | None = None

    def call(self, commands, now):
        answer = handler(commands, self.verb)(now, self.key, *self.args)
        return structs.replace(answer) if isinstance(answer, ScaleStatus) else None


class Client(Process):
    def __init__(self, world):
        super().__init__(world.kernel, "client")
        self.world = world
        self.jobs = {}
        self.unanswered = set()
        self.owed = 0  # requests that it has yet to make

    @property
    def idle(self):
        return not self.unanswered and not self.owed

    def later(self, delay_s, call, *args):
        def make():
            self.owed -= 1
            call(*args)

        self.owed += 1
        self.after(delay_s, make)

    def submit(self, blocks, iterations, workers, least=1, policy="fixed", stall_s=60.0, then=None):
        key, model = f"key-{next(self.world.numbers)}", next(self.world.models)
        program = Program(["ring"]) if model == "program" else None
        params = {"blocks": blocks, "iterations": iterations * (2 if program else 1), "model": model}
        params |= {"chatty": True} if self.world.chatty else {}
        limits = Limits(workers, least, blocks)
        spec = JobSpec(key, "ring.py:Ring", params, blocks, limits, policy, {}, stall_s, program=program)
        job = job_id(key)
        self.jobs[job] = spec
        self._make(Request(key, "submit", (spec, "checksum"), then and (lambda: then(job))))
        return job

    def submit_from(self, source, copy):
        """`copy` is given the new job's id, and returns its origin."""
        key = f"key-{next(self.world.numbers)}"
        origin = copy(job_id(key))
        self.world.judge.jobs[job_id(key)].origin = origin
        spec = self.jobs[job_id(key)] = structs.replace(self.jobs[source], name=key)
        known = SimpleNamespace(id=source, spec=self.jobs[source], record=self.world.judge.jobs[source].record)
        known.full_id = source
        known.submitted = SimpleNamespace(code_checksum="checksum")
        known.files, known.full_id = FileRules(), source
        known.provenance = Provenance("operator", {}, is_isolated=False, has_others_work=False)
        self._make(Request(key, "submit", (spec, "checksum", None, known, origin)))

    def ask(self, verb, *args, then=None):
        self._make(Request(f"key-{next(self.world.numbers)}", verb, args, then))

    def suspend_for(self, job, for_s):
        self.ask("suspend", job, then=lambda: self.later(for_s, self.ask, "resume", job))

    def answered(self, request, answer):
        self.world.tell(self, "answered", {"key": request.key, "verb": request.verb, "answer": answer})
        if request in self.unanswered:
            self.unanswered.remove(request)
            if self.kernel.random.random() < 0.5:
                self.after(self.kernel.random.uniform(0, LATEST_REPEAT_S), self._send, request)
            if request.then:
                request.then()

    def _make(self, request):
        self.world.tell(self, "asking", {"key": request.key, "verb": request.verb, "args": request.args})
        self.unanswered.add(request)
        self._retry(request)

    def _retry(self, request):
        if request in self.unanswered:
            self._send(request)
            self.after(RETRY_S, self._retry, request)

    def _send(self, request):
        for leader_term in [controller.leader_term for controller in self.world.controllers if controller.leader_term]:
            self.kernel.stream(self, leader_term, leader_term.ask, self, request)
