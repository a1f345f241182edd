"""`down` keeps the controller up for the commands that follow its jobs, also through a takeover."""

from unittest import mock

import pytest

from ebbtide.cluster import shutdown
from ebbtide.protocol.api import Teardown


def answer(leader, *, saving=(), followed=()):
    return Teardown([], [], [], list(saving), bool(saving), list(followed), leader)


@pytest.mark.parametrize("answers_before", [0, 1, 2], ids=["while jobs save", "after they have", "during the wait"])
def test_down_waits_for_a_follower_that_has_yet_to_find_the_new_leader(answers_before, monkeypatch):
    old = [answer(1, saving="j", followed="j"), *[answer(1, followed="j")] * answers_before]
    new = [*[answer(2)] * 5, *[answer(2, followed="j")] * 2, answer(2)]
    cluster = mock.MagicMock()
    cluster.services.return_value = cluster.local_services.return_value = [mock.Mock(kind="cloud")]
    client = cluster.client.return_value.__enter__.return_value
    client.teardown.side_effect, client.fleet.return_value = old + new, mock.Mock(jobs=[], machines=[])
    for name, value in {"stop_all": lambda _: None, "_kill_strays": lambda _: [], "POLL_S": 0}.items():
        monkeypatch.setattr(shutdown, name, value)
    shutdown.shut_down(cluster, False, print)
    assert client.teardown.call_count == len(old + new)
