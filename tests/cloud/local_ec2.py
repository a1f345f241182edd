"""A local EC2: moto, behind a front that adds the documented behaviour which moto lacks.

moto ignores client tokens, always launches `MinCount` machines and never refuses. The front remembers tokens, grants
what there is room for, and answers with errors on request. That part is our reading of the API, and no more.
"""

import contextlib
import os
import threading
from collections import defaultdict
from urllib.parse import urlencode

import boto3
import msgspec
import pytest
from werkzeug.serving import make_server
from werkzeug.test import Client
from werkzeug.wrappers import Request, Response

from ebbtide.cloud.spec import Ec2Spec

DUMMY = "testing"
REGION = "us-east-1"
STATUSES = {"RequestLimitExceeded": 503, "InternalError": 500, "UnauthorizedOperation": 403}
REPLIES = {"empty": "", "page": "<html>Sign in</html>", "lagging": "<Response><reservationSet/></Response>"}


def refusal(code):
    body = f"<Response><Errors><Error><Code>{code}</Code><Message>stubbed</Message></Error></Errors></Response>"
    return Response(body, STATUSES.get(code, 400))


class LocalEc2:
    def __init__(self, moto):
        self._moto = Client(moto)
        self._lock = threading.Lock()
        self._tokens = {}
        self.room = 1000
        self.errors = defaultdict(list)  # by action: error codes, keys of REPLIES, or "lost" to act and then fail
        self.lacks = lambda form: None  # the code with which to refuse a new launch
        self.calls = []
        self.disrupted = False  # some other zone of the region is
        self.checks = {}  # by instance: the results of its "instance" and "system" reachability checks

    def __call__(self, environ, start_response):
        request = Request(environ)
        form = request.form.to_dict()
        with self._lock:
            self.calls.append(form)
            self.signature = request.headers["Authorization"]  # of the last call
            waiting = self.errors[form.get("Action")]
            error = waiting.pop(0) if waiting else None
            if error in REPLIES:
                return Response(REPLIES[error])(environ, start_response)
            response = refusal(error) if error not in (None, "lost") else self._answer(request, form)
        return (refusal("InternalError") if error == "lost" else response)(environ, start_response)

    def _answer(self, request, form):
        if form.get("Action") == "DescribeInstanceStatus" and self.checks:
            return self._statuses(form)
        if form.get("Action") == "DescribeInstances" and self.disrupted and "InstanceId.1" not in form:
            return refusal("InternalError")
        if form.get("Action") != "RunInstances":
            return self._forward(request, form)
        assert len(form["ClientToken"]) <= 64
        token = form["ClientToken"], form.get("SubnetId")  # it holds only within a zone
        if token in self._tokens:
            first, reply = self._tokens[token]
            return reply if form == first else refusal("IdempotentParameterMismatch")
        if code := self.lacks(form):
            return refusal(code)
        granted = min(int(form["MaxCount"]), self.room)
        if granted < int(form["MinCount"]):
            return refusal("InsufficientInstanceCapacity")
        self.room -= granted
        self._tokens[token] = form, self._forward(request, {**form, "MinCount": granted})
        return self._tokens[token][1]

    def _statuses(self, form):
        """In moto every check passes, and these filters are ignored."""
        filters = {name: form[key.replace("Name", "Value.1")] for key, name in form.items() if key.endswith(".Name")}
        check = "<{0}Status><details><item><name>reachability</name><status>{1}</status></item></details></{0}Status>"
        items = "".join(
            f"<item><instanceId>{id}</instanceId>{''.join(check.format(*each) for each in checks.items())}</item>"
            for id, checks in self.checks.items()
            if filters.items() <= {f"{kind}-status.reachability": result for kind, result in checks.items()}.items()
        )
        return Response(f"<Response><instanceStatusSet>{items}</instanceStatusSet></Response>")

    def _forward(self, request, form):
        headers = {key: request.headers[key] for key in ("Authorization", "Content-Type")}
        reply = self._moto.post("/", data=urlencode(form), headers=headers)
        return Response(reply.get_data(), reply.status_code)

    def spec(self, **changes):
        return msgspec.structs.replace(self._spec, **changes)

    def prepare(self, url):
        session = boto3.Session(DUMMY, DUMMY, region_name=REGION)
        self.client = session.client("ec2", endpoint_url=url)
        session.client("iam", endpoint_url=url).create_instance_profile(InstanceProfileName="machine")
        self.vpc = vpc = self.client.create_vpc(CidrBlock="10.0.0.0/16")["Vpc"]["VpcId"]
        self._spec = Ec2Spec(
            region=REGION,
            image="ami-12345678",
            instance_type="c6i.4xlarge",
            subnet=self.client.create_subnet(VpcId=vpc, CidrBlock="10.0.0.0/20")["Subnet"]["SubnetId"],
            security_groups=[self.client.create_security_group(GroupName="g", Description="g", VpcId=vpc)["GroupId"]],
            instance_profile="machine",
            metadata_url=url,  # unused, unless a test starts a guest and names its own mock
            endpoint=url,
            access_key=DUMMY,
            secret_key=DUMMY,
        )


@contextlib.contextmanager
def local_ec2():
    with pytest.MonkeyPatch.context() as patch:
        # No client, here or in a child process, may look for credentials or settings anywhere else.
        for name in [name for name in os.environ if name.startswith("AWS_")]:
            patch.delenv(name)
        patch.setenv("AWS_ACCESS_KEY_ID", DUMMY)
        patch.setenv("AWS_SECRET_ACCESS_KEY", DUMMY)
        patch.setenv("AWS_EC2_METADATA_DISABLED", "true")
        patch.setenv("AWS_CONFIG_FILE", os.devnull)
        patch.setenv("AWS_SHARED_CREDENTIALS_FILE", os.devnull)
        patch.setenv("no_proxy", "127.0.0.1")
        patch.setenv("MOTO_EC2_LOAD_DEFAULT_AMIS", "false")
        from moto.core.model_instances import reset_model_data
        from moto.moto_api._internal.models import moto_api_backend
        from moto.moto_server.werkzeug_app import DomainDispatcherApplication, create_backend_app

        ec2 = LocalEc2(DomainDispatcherApplication(create_backend_app))
        server = make_server("127.0.0.1", 0, ec2, threaded=True)
        threading.Thread(target=server.serve_forever, args=(0.02,), daemon=True).start()
        try:
            ec2.prepare(f"http://127.0.0.1:{server.server_port}")
            yield ec2
        finally:
            server.shutdown()
            server.server_close()
            moto_api_backend.reset()
            reset_model_data()
